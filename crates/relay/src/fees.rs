//! What to bid for gas, by EIP-1559.

/// In wei for a unit of gas.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fees {
    pub tip: u128,
    /// The most that the base fee and the tip may come to.
    pub max: u128,
}

impl Fees {
    /// A first bid, which still holds if the base fee doubles. It takes only half of what the `cap`
    /// leaves above the present price, since a bid at the cap could never be replaced.
    pub fn first(base: u128, tip: u128, cap: u128) -> Self {
        let price = cap.min(base + tip);
        let max = (2 * base + tip).min(price.midpoint(cap));
        let tip = tip.min(max);
        Self { tip, max }
    }

    /// The bid that replaces this one, or this one if the `cap` leaves no room. Nodes take a
    /// replacement only if both of its fees are a tenth higher.
    pub fn raised(self, first: Self, cap: u128) -> Self {
        let raise = |fee: u128, least: u128| cap.min(least.max(fee + fee / 4 + 1));
        let (tip, max) = (raise(self.tip, first.tip), raise(self.max, first.max));
        if max > self.max + self.max / 10 {
            Self { tip, max }
        } else {
            self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bid_can_replace_the_last_and_they_end_near_the_cap_and_never_above_it() {
        const CAP: u128 = 1000;
        for (base, tip) in [(0, 0), (7, 1), (600, 1), (990, 50), (1, u64::MAX.into())] {
            let first = Fees::first(base, tip, CAP);
            let next = |bid: &Fees| Some(bid.raised(first, CAP)).filter(|it| it != bid);
            let bids = Vec::from_iter(std::iter::successors(Some(first), next));
            assert!(
                bids.iter()
                    .all(|it| base.max(it.tip) <= it.max && it.max <= CAP)
            );
            for [old, new] in bids.array_windows() {
                assert!(10 * new.tip >= 11 * old.tip && 10 * new.max >= 11 * old.max);
            }
            assert!(bids[bids.len() - 1].max > CAP * 9 / 10);
        }
    }

    #[test]
    fn a_bid_follows_a_leap_of_the_base_fee_at_once() {
        let [calm, busy] = [10, 300].map(|base| Fees::first(base, 4, 1000));
        assert_eq!(calm.raised(busy, 1000), Fees { tip: 6, max: 604 });
    }
}
