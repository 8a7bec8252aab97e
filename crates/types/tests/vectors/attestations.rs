//! Shares of attestations, how they combine among bad ones, and the vectors for both.

use serde_json::{Value, json};
use tidemark_types::attestation::*;
use tidemark_types::*;

use crate::attested::Attested;

pub fn vectors() -> Vec<Value> {
    let mut network = Attested::new(4);
    let handover = network.hand_over(1, 1);
    let header = |epoch| network.chain.header(epoch);
    let cases = [
        ("a handover to another key", handover, 1, true),
        ("the old key's last epoch", header(3), 3, true),
        ("the new key's first epoch", header(4), 4, true),
        ("the old key signs too late", header(4), 3, false),
        ("the new key signs too soon", header(3), 4, false),
    ];
    let case = |(why, header, signers, valid): (_, BatchHeader, u64, bool)| {
        let (genesis, attestation) = (network.genesis(), network.attest_as(signers, &header));
        assert_eq!(attestation.verify(genesis).is_ok(), valid, "{why}");
        let tag = *b"tidemark/v1/attestation";
        let message = (tag.len() as u8, tag, genesis.hash(), &attestation.statement);
        json!({
            "why": why,
            "genesis": genesis.charter(),
            "handovers": Vec::from_iter(genesis.handovers_after(0)),
            "header": header,
            "message": const_hex::encode(encode(&message)),
            "shares": network.shares(signers, &attestation.statement),
            "attestation": attestation,
            "valid": valid,
        })
    };
    cases.map(case).into()
}

/// Of 25 validators, a statement, all the good shares, and a different lie for each of the first 8.
fn with_8_liars() -> (Attesters, Statement, Vec<SignaturePart>, [SignaturePart; 8]) {
    let network = Attested::new(25);
    let [statement, other] = [1, 2].map(|epoch| network.statement(&network.chain.header(epoch)));
    let [good, misplaced] = [&statement, &other].map(|it| network.shares(1, it));
    let part = |signer: Option<u8>, signature| SignaturePart {
        signer: signer.map(ValidatorId),
        signature,
    };
    let mut infinity = [0; 48];
    infinity[0] = 0xc0;
    let lies = [
        part(None, good[0].signature),
        misplaced[1],
        part(Some(2), ShortSignature([0xff; 48])),
        part(Some(3), ShortSignature(infinity)),
        part(Some(4), good[20].signature),
        part(Some(20), good[5].signature),
        part(Some(25), good[6].signature),
        part(Some(255), good[7].signature),
    ];
    (network.attesters(1), statement, good, lies)
}

#[test]
fn a_quorum_of_good_shares_combines_among_8_bad_ones_in_either_order() {
    let (attesters, statement, good, lies) = with_8_liars();
    let Combined { signature, bad } = attesters.combine(&statement, &good[..17]);
    assert!(signature.is_some() && bad.is_empty());
    for (parts, bad) in [([&lies, &good[8..]], 0..8), ([&good[8..], &lies], 17..25)] {
        let (combined, bad) = (
            attesters.combine(&statement, &parts.concat()),
            bad.collect(),
        );
        assert_eq!(combined, Combined { signature, bad });
    }
}

#[test]
fn one_good_share_too_few_makes_nothing_even_if_another_is_repeated() {
    let (attesters, statement, good, lies) = with_8_liars();
    let combined = attesters.combine(&statement, &[&lies, &good[9..], &good[9..10]].concat());
    assert_eq!((combined.signature, combined.bad), (None, (0..8).collect()));
}

#[test]
fn a_whole_signature_needs_no_shares_and_a_false_one_does_not_hide_it() {
    let (attesters, statement, good, lies) = with_8_liars();
    let signature = attesters.combine(&statement, &good).signature;
    let parts = [lies[0], SignaturePart::whole(signature.unwrap())];
    let (combined, bad) = (attesters.combine(&statement, &parts), vec![0]);
    assert_eq!(combined, Combined { signature, bad });
}

#[test]
fn no_byte_of_an_attestation_can_be_changed() {
    let mut network = Attested::new(4);
    let handover = network.hand_over(1, 1);
    let bytes = encode(&network.attest(&handover));
    for place in (0..bytes.len()).step_by(4) {
        let mut changed = bytes.clone();
        changed[place] ^= 1;
        let verdict = decode(&changed).and_then(|it: Attestation| it.verify(network.genesis()));
        assert!(verdict.is_err(), "byte {place}");
    }
}

#[test]
fn a_share_of_a_retired_coin_counts_for_nothing_under_the_next() {
    let mut network = Attested::new(4);
    network.hand_over(1, 1);
    let (attesters, header) = (network.attesters(4), network.chain.header(4));
    assert!(attesters.attester(&network.secrets(3)[0]).is_none());
    let statement = network.statement(&header);
    let [old, new] = [3, 4].map(|epoch| network.shares(epoch, &statement));
    let combined = attesters.combine(&statement, &[&old, &new[..2]].concat());
    assert_eq!((combined.signature, combined.bad), (None, (0..4).collect()));
}

#[test]
fn a_handover_has_a_statement_only_once_followed_and_a_successor_only_with_a_new_key() {
    for (seed, first_epoch) in [(0, None), (1, Some(Epoch(4)))] {
        let (before, mut after) = (Attested::new(4), Attested::new(4));
        let handover = after.hand_over(1, seed);
        let early = Statement::of(before.genesis(), &handover);
        assert_eq!(early, Err(Invalid::Era));
        let successor = after.statement(&handover).successor;
        assert_eq!(successor.map(|it| it.first_epoch), first_epoch);
    }
}

/// Any stranger can ask for a handover's attestation, which has two keys in it.
#[test]
fn a_coin_is_read_only_once() {
    let network = Attested::new(4);
    let [first, again] = [1, 2].map(|epoch| network.attesters(epoch));
    assert!(std::ptr::eq(first.key(), again.key()));
}
