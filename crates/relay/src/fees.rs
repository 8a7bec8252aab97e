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
    /// leaves above the present price, since a bid near the cap could never be replaced.
    pub fn first(base: u128, tip: u128, cap: u128) -> Self {
        let price = base + tip;
        let highest = price.midpoint(cap).min(highest_replaceable(cap));
        let max = (2 * base + tip).min(highest).max(price);
        Self { tip, max }.within(cap)
    }

    /// The bid that replaces this one, or this one if it is the last. Nodes take a replacement only
    /// if both of its fees are a tenth higher.
    pub fn raised(self, first: Self, cap: u128) -> Self {
        let tip = first.tip.max(self.tip + self.tip / 4 + 1);
        let step = (self.max / 10 + 1).max(tip - self.tip);
        let max = first.max.max(self.max + step);
        Self { tip, max }.within(cap)
    }

    /// Whether it is the last bid, which offers all of the `cap`.
    pub fn is_last(self, cap: u128) -> bool {
        self.tip == cap
    }

    /// Whether it offers at least this tip at this base fee.
    pub fn pays(self, base: u128, tip: u128) -> bool {
        self.tip >= tip && self.max >= base + tip
    }

    /// A bid that nothing could replace must win any block that the `cap` can pay for, so it offers all.
    fn within(self, cap: u128) -> Self {
        if self.max <= highest_replaceable(cap) {
            self
        } else {
            Self { tip: cap, max: cap }
        }
    }
}

fn highest_replaceable(cap: u128) -> u128 {
    cap / 11 * 10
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
    fn bids_reach_any_tip_that_the_cap_leaves_room_for_however_the_base_fee_has_moved() {
        const CAP: u128 = 1000;
        for earlier in 0..=CAP {
            for base in (0..CAP).step_by(37) {
                let [mut bid, first] = [earlier, base].map(|it| Fees::first(it, 1, CAP));
                while bid != bid.raised(first, CAP) {
                    bid = bid.raised(first, CAP);
                }
                let offered = bid.tip.min(bid.max.saturating_sub(base));
                assert_eq!(offered, CAP - base, "from {earlier} to {base}");
            }
        }
    }

    #[test]
    fn a_bid_follows_a_leap_of_the_base_fee_at_once() {
        let [calm, busy] = [10, 300].map(|base| Fees::first(base, 4, 1000));
        assert_eq!(calm.raised(busy, 1000), Fees { tip: 6, max: 604 });
    }
}
