//! Checks the cards to which a dealing was encrypted.

use tidemark_types::{Hash, Member, PublicKey};

use super::letter::Cards;
use super::pieces::Recipients;
use super::{Body, Letter};

impl Cards {
    /// The key for each member's piece: its card's, or else its validator's. Returns `None` unless
    /// there is a quorum of cards, and all are genuine.
    pub fn recipients(
        &self,
        proposal: Hash,
        dealer: PublicKey,
        members: &[Member],
        quorum: usize,
    ) -> Option<Recipients> {
        if self.0.len() != members.len() || self.0.iter().flatten().count() < quorum {
            return None;
        }
        let key = |(member, card): (&Member, &Option<_>)| {
            let Some((key, signature)) = *card else {
                return Some(member.key);
            };
            let card = Letter {
                sender: member.key,
                body: Body::Card(key),
                signature,
            };
            card.is_signed(proposal).then_some(key)
        };
        let keys = members.iter().zip(&self.0).map(key);
        Recipients::new(proposal, dealer, keys.collect::<Option<_>>()?)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::SecretKey;

    use super::*;

    #[test]
    fn a_dealer_can_neither_invent_a_card_nor_do_without_a_quorum_of_them() {
        let keys = [0, 1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let members = keys.each_ref().map(|it| Member {
            name: String::new(),
            key: it.public(),
        });
        let key = SecretKey::from_seed([9; 32]).public();
        let card = |proposal, signer| {
            Some((
                key,
                Letter::new(proposal, signer, Body::Card(key)).signature,
            ))
        };
        let [a, b, c, _] = keys.each_ref().map(|it| card(Hash::ZERO, it));
        let passes = |cards: &[_]| {
            let recipients = Cards(cards.into()).recipients(Hash::ZERO, key, &members, 3);
            recipients.is_some()
        };
        assert!(passes(&[a, b, c, None]));
        assert!(!passes(&[a, b, c]));
        assert!(!passes(&[a, b, None, None]));
        assert!(!passes(&[a, b, c, a]));
        assert!(!passes(&[a, b, c, card(Hash::of(b"earlier"), &keys[3])]));
    }
}
