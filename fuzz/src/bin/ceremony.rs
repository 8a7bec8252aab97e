//! A ceremony's files: cards, letters, and what a dishonest operator may sign inside a letter.

#![no_main]

use std::sync::LazyLock;

use ahash::random_state::{RandomSource, set_random_source};
use commonware_codec::{Copying, DecodeExt};
use libfuzzer_sys::fuzz_target;
use tidemark_ceremony::{
    Acceptance, Card, CeremonySecret, Closing, Dealing, Letter, LetterBody, Operator, Roster,
};
use tidemark_fuzz::network::KEYS;
use tidemark_fuzz::{binary, json, sow, to_json};
use tidemark_types::{Hash, SecretKey, Signature, decode, encode};

static ROSTER: LazyLock<Roster> = LazyLock::new(|| {
    let card = |(index, key): (usize, _)| Card::new(&index.to_string(), key, &secret(key)).unwrap();
    Roster::new(KEYS.iter().enumerate().map(card).collect()).unwrap()
});

/// Everyone's honest letters, for each of the three steps.
static LETTERS: LazyLock<[Vec<Option<Letter>>; 3]> = LazyLock::new(|| {
    let post = |step: &dyn Fn(Operator) -> Letter| -> Vec<_> {
        KEYS.iter()
            .map(|key| Some(step(Operator::new(&ROSTER, key, &secret(key)).unwrap())))
            .collect()
    };
    let dealt = post(&|operator| operator.deal());
    let accepted = post(&|operator| operator.accept(&ROSTER.open(&dealt).unwrap()).unwrap());
    let closed = post(&|operator| operator.close(&ROSTER.open(&accepted).unwrap()).unwrap());
    [dealt, accepted, closed]
});

fuzz_target!(init: start(), |bytes: &[u8]| check(bytes));

/// Seeds the hash tables of the ceremony's library, which would otherwise use an address.
struct FixedSeed;

impl RandomSource for FixedSeed {
    fn gen_hasher_seed(&self) -> usize {
        0
    }
}

fn start() {
    set_random_source(FixedSeed).unwrap();
    // With more threads, what an input covers would depend on how they shared out the work.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1);
    pool.use_current_thread().build_global().unwrap();
    sow("ceremony", seeds());
}

fn secret(key: &SecretKey) -> CeremonySecret {
    CeremonySecret(key.seed())
}

fn check(bytes: &[u8]) {
    if let Some(card) = json::<Card>(bytes) {
        let roster = Roster::new([&[card], &ROSTER.cards()[1..]].concat());
        assert!(
            roster
                .ok()
                .is_none_or(|roster| roster.hash() == ROSTER.hash())
        );
    }
    if ROSTER
        .open::<Dealing>(&[&[Some(bytes.to_vec())], &LETTERS[0][1..]].concat())
        .is_ok()
    {
        assert_eq!(LETTERS[0][0].as_deref(), Some(bytes));
    }

    let Some(parts) = binary::<Vec<Vec<u8>>>(bytes) else {
        return;
    };
    let victim = Operator::new(&ROSTER, &KEYS[1], &secret(&KEYS[1])).unwrap();
    if let Some(dealings) = with::<Dealing>(0, &parts) {
        let _ = victim.accept(&dealings);
    }
    if let Some(acceptances) = with::<Acceptance>(1, &parts) {
        let _ = victim.close(&acceptances);
    }
    if let Some(closings) = with::<Closing>(2, &parts) {
        let _ = victim.finish(&ROSTER.open(&LETTERS[0]).unwrap(), &closings);
    }
}

/// One step's messages, had the first operator signed these parts.
fn with<M: LetterBody>(step: usize, parts: &[Vec<u8>]) -> Option<Vec<M>> {
    let sender = DecodeExt::decode(Copying(&KEYS[0].public().0)).unwrap();
    let forged = M::parse(&ROSTER, &sender, parts)?;
    let mut messages = ROSTER.open(&LETTERS[step]).unwrap();
    messages[0] = forged;
    Some(messages)
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let letters = LETTERS.iter().filter_map(|letters| letters[0].clone());
    let parts = |letter: &Letter| decode::<(Hash, Vec<Vec<u8>>, Signature)>(letter).unwrap().1;
    letters
        .flat_map(move |letter| [encode(&parts(&letter)), letter])
        .chain([to_json(&ROSTER.cards()[0])])
}
