//! The ceremony, through the interface that the command line uses.

use std::num::NonZeroU32;

use commonware_codec::{Copying, Decode, DecodeExt};
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::sharing::{ModeVersion, Sharing};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use tidemark_ceremony::{
    Acceptance, Card, CeremonySecret, Dealing, Error, Letter, LetterBody, Operator, Roster,
    in_memory,
};
use tidemark_types::{Committee, SecretKey};

fn keys(count: u8) -> Vec<SecretKey> {
    let mut keys: Vec<_> = (0..count)
        .map(|seed| SecretKey::from_seed([seed; 32]))
        .collect();
    keys.sort_by_key(SecretKey::public);
    keys
}

fn secret(key: &SecretKey) -> CeremonySecret {
    CeremonySecret(key.seed().map(|byte| !byte))
}

fn cards(keys: &[SecretKey]) -> Vec<Card> {
    let names = ["ash", "birch", "cedar", "elm", "fir"];
    names
        .iter()
        .zip(keys)
        .map(|(name, key)| Card::new(name, key, &secret(key)).unwrap())
        .collect()
}

fn deal(roster: &Roster, key: &SecretKey) -> Option<Vec<u8>> {
    Some(Operator::new(roster, key, &secret(key)).unwrap().deal())
}

#[test]
fn each_validator_gets_the_share_at_its_own_index_and_a_quorum_is_the_threshold() {
    for size in [4, 6, 25] {
        let coin = in_memory(&keys(size));
        let bounds = (NonZeroU32::new(size.into()).unwrap(), ModeVersion::v0());
        let public = Sharing::<MinSig>::decode_cfg(Copying(&coin.public), &bounds).unwrap();
        assert_eq!(
            public.required() as usize,
            Committee::new(size.into()).unwrap().quorum()
        );
        assert_eq!(coin.shares.len(), usize::from(size));
        for (index, share) in (0..).zip(&coin.shares) {
            let share = Share::decode(Copying(share)).unwrap();
            assert_eq!(share.index.get(), index);
            assert_eq!(
                public.partial_public(share.index).unwrap(),
                share.public::<MinSig>()
            );
        }
    }
}

#[test]
fn the_four_steps_give_the_same_coin_and_shares_as_adding_up_the_dealings() {
    fn post<M: LetterBody>(
        roster: &Roster,
        operators: &[Operator],
        step: impl Fn(&Operator) -> Result<Letter, Error>,
    ) -> Vec<M> {
        let letters = operators.iter().map(|it| Some(step(it).unwrap()));
        roster.open(&Vec::from_iter(letters)).unwrap()
    }

    let secret = |key: &SecretKey| CeremonySecret(key.seed());
    let card =
        |(index, key): (usize, &_)| Card::new(&index.to_string(), key, &secret(key)).unwrap();
    for keys in [4, 6, 25].map(keys) {
        let roster = Roster::new(keys.iter().enumerate().map(card).collect()).unwrap();
        let operator = |key| Operator::new(&roster, key, &secret(key)).unwrap();
        let operators = Vec::from_iter(keys.iter().map(operator));
        let dealings = post(&roster, &operators, |it| Ok(it.deal()));
        let acceptances = post(&roster, &operators, |it| it.accept(&dealings));
        let closings = post(&roster, &operators, |it| it.close(&acceptances));
        let finish = |it: &Operator| it.finish(&dealings, &closings).unwrap();

        let coin = in_memory(&keys);
        assert_eq!(roster.coin(&closings).unwrap(), coin.public);
        assert_eq!(Vec::from_iter(operators.iter().map(finish)), coin.shares);
    }
}

#[test]
fn a_step_names_everyone_whose_file_is_missing_forged_or_from_another_ceremony() {
    let keys = keys(5);
    let roster = Roster::new(cards(&keys)).unwrap();
    let smaller = Roster::new(cards(&keys[..4])).unwrap();
    let ash = deal(&roster, &keys[0]);
    let letters = [
        ash.clone(),
        None,
        ash,
        deal(&smaller, &keys[3]),
        deal(&roster, &keys[4]),
    ];
    assert_eq!(
        roster.open::<Dealing>(&letters).err().unwrap().to_string(),
        "birch's dealing is missing; cedar's dealing is damaged, or was not signed by them; \
         elm's dealing was made from a different set of cards"
    );
}

#[test]
fn a_letter_for_one_step_does_not_pass_for_another() {
    let keys = keys(4);
    let roster = Roster::new(cards(&keys)).unwrap();
    let letters: Vec<_> = keys.iter().map(|key| deal(&roster, key)).collect();
    assert!(roster.open::<Dealing>(&letters).is_ok());
    assert!(
        matches!(roster.open::<Acceptance>(&letters), Err(Error::Blame(all)) if all.len() == 4)
    );
}

#[test]
fn a_card_whose_sealing_key_was_swapped_is_refused() {
    let mut cards = cards(&keys(4));
    cards[2].sealing_key = cards[0].sealing_key;
    assert_eq!(
        Roster::new(cards).unwrap_err().to_string(),
        "cedar's card is damaged, or was not signed by them"
    );
}

#[test]
fn the_key_alone_does_not_open_what_was_sealed_for_its_card() {
    let keys = keys(4);
    let roster = Roster::new(cards(&keys)).unwrap();
    let guess = CeremonySecret(keys[0].seed());
    assert_eq!(
        Operator::new(&roster, &keys[0], &guess).err(),
        Some(Error::OtherSecret)
    );
}

#[test]
fn one_key_cannot_take_two_seats() {
    let keys = keys(4);
    let mut cards = cards(&keys);
    cards.push(Card::new("alias", &keys[1], &secret(&keys[1])).unwrap());
    assert!(matches!(Roster::new(cards), Err(Error::Blame(both)) if both.len() == 2));
}

#[test]
fn a_name_cannot_reach_outside_a_folder() {
    assert_eq!(
        Card::new("../ash", &keys(1)[0], &CeremonySecret([0; 32])),
        Err(Error::Name("../ash".into()))
    );
}
