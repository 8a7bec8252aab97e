//! Receipts, batches and proofs: sound ones, and what a lying validator might offer instead.

use std::sync::Arc;

use serde_json::{Value, json};
use tidemark_types::merkle::Tree;
use tidemark_types::*;

use crate::network::{Network, acks, claim, sign};

pub fn receipts(network: &Network) -> Vec<Value> {
    let Network {
        genesis,
        submissions,
        parcel,
        batches,
    } = network;
    let path = |index| Tree::new(submissions).path(index);
    let acked = |submission, index, path, parcel| Receipt::Acked {
        submission,
        index,
        path,
        parcel: Arc::new(parcel),
    };
    let placed = |index, path| acked(submissions[2], index, path, parcel.clone());
    let of = |submission| acked(submission, 2, path(2), parcel.clone());
    let under = |header, acks| acked(submissions[2], 2, path(2), AckedParcel { header, acks });
    let hash = parcel.header.hash();
    let set = |ids: &[u8]| ids.iter().copied().map(ValidatorId).collect();
    let with = |acks| under(parcel.header, acks);
    let signed = |signers: &[u8], signatures: &[u8]| {
        with(Acks {
            signers: set(signers),
            ..acks(genesis, signatures, &[0, 2], hash)
        })
    };
    // One of the three signers has said "valid", and these are listed as having said so.
    let vouched = |checkers: &[u8]| {
        with(Acks {
            checkers: set(checkers),
            ..acks(genesis, &[0, 2, 3], &[2], hash)
        })
    };
    let as_a_batch = sign(genesis, &[0, 2, 3], Domain::Batch, hash).signatures;
    let listed = |claim| Receipt::Listed {
        claim,
        proof: batches[0].prove_entry(&claim).unwrap(),
        batch: batches[0].signed.clone(),
    };

    let cases = [
        (true, "acked by a quorum", placed(2, path(2))),
        (
            true,
            "acked by everyone",
            signed(&[0, 1, 2, 3], &[0, 1, 2, 3]),
        ),
        (
            true,
            "the odd last leaf",
            acked(submissions[4], 4, path(4), parcel.clone()),
        ),
        (true, "listed in a final batch", listed(claim(1, 0, "a"))),
        (false, "a proof of absence", listed(claim(1, 0, "b"))),
        (false, "one ack short", signed(&[0, 2], &[0, 2])),
        (false, "one checker short", vouched(&[2])),
        (false, "a checker that only stored", vouched(&[0, 2])),
        (false, "a checker that did not sign", vouched(&[1, 2])),
        (
            false,
            "more signers than signatures",
            signed(&[0, 2, 3], &[0, 2]),
        ),
        (false, "one ack twice", signed(&[0, 2, 3], &[0, 2, 2])),
        (
            false,
            "a signer outside the genesis",
            signed(&[0, 2, 4], &[0, 2, 3]),
        ),
        (
            false,
            "signatures of another domain",
            with(Acks {
                signatures: as_a_batch,
                ..parcel.acks.clone()
            }),
        ),
        (
            false,
            "another epoch",
            under(
                ParcelHeader {
                    epoch: Epoch(1),
                    ..parcel.header
                },
                parcel.acks.clone(),
            ),
        ),
        (
            false,
            "another claim",
            of(Submission {
                claim: claim(1, 2, "b"),
                ..submissions[2]
            }),
        ),
        (
            false,
            "another signature",
            of(Submission {
                claim: submissions[2].claim,
                ..submissions[1]
            }),
        ),
        (false, "another index", placed(3, path(2))),
        (false, "an index past the count", placed(10, path(2))),
        (false, "a path too short", placed(2, path(2)[..2].into())),
        (
            false,
            "a path too long",
            placed(2, [path(2), vec![Hash::ZERO]].concat()),
        ),
    ];
    let case = |(valid, why, receipt): (bool, &str, Receipt)| {
        assert_eq!(receipt.verify(genesis).is_ok(), valid, "{why}");
        json!({ "why": why, "valid": valid, "receipt": receipt })
    };
    cases.map(case).into()
}

pub fn batches(network: &Network) -> Vec<Value> {
    let (batch, results) = (&*network.batches[0].signed, &*network.batches[0].results);
    let mut relinked = batch.clone();
    relinked.header.previous = Hash::ZERO;
    let mut guessed = results.to_vec();
    guessed[1].hash = Some(Hash::of(b"a"));

    let cases = [
        (true, "two pages of results", batch, results),
        (true, "no results", &network.batches[1].signed, &[]),
        (false, "another header", &relinked, results),
        (false, "a result left out", batch, &results[..17]),
        (false, "a result changed", batch, &guessed),
    ];
    let case = |(valid, why, batch, results): (bool, &str, &SignedHeader, &[ProjectResult])| {
        let verdict = batch
            .verify(&network.genesis)
            .and(batch.header.verify_results(results));
        assert_eq!(verdict.is_ok(), valid, "{why}");
        json!({ "why": why, "valid": valid, "batch": batch, "results": results })
    };
    cases.map(case).into()
}

pub fn results(network: &Network) -> Vec<Value> {
    let proof = |project| network.batches[0].prove_result(ProjectId(project));
    let none = |project| Some(ProjectResult::unsubmitted(ProjectId(project)));
    let listed = |index: usize| Some(network.batches[0].results[index]);
    let mut trimmed = proof(19);
    trimmed.0[0].items.pop();

    let cases = [
        ("a majority", 0, 1, proof(1), listed(0)),
        ("on the last page", 0, 19, proof(19), listed(17)),
        ("absent, before the first", 0, 0, proof(0), none(0)),
        ("absent, between two", 0, 3, proof(3), none(3)),
        ("absent, after the last", 0, 20, proof(20), none(20)),
        (
            "absent from an empty list",
            1,
            1,
            RangeProof(Vec::new()),
            none(1),
        ),
        ("no pages", 0, 1, RangeProof(Vec::new()), None),
        ("only the page before", 0, 18, proof(1), None),
        ("only the page after", 0, 17, proof(19), None),
        ("cut from its page", 0, 19, trimmed, None),
    ];
    let case = |(why, epoch, project, proof, result): (&str, usize, u32, RangeProof<_>, _)| {
        let header = network.batches[epoch].header();
        assert_eq!(
            header.result(ProjectId(project), &proof).ok(),
            result,
            "{why}"
        );
        json!({ "why": why, "epoch": epoch, "project": project, "proof": proof, "result": result })
    };
    cases.map(case).into()
}

pub fn fates(network: &Network) -> Vec<Value> {
    let proofs = |claim, epochs: &[usize]| -> Vec<_> {
        epochs
            .iter()
            .map(|&epoch| FateProof::new(&network.batches[epoch], &claim).unwrap())
            .collect()
    };
    let sound = |why, claim, epochs, fate| (why, claim, proofs(claim, epochs), Some(fate));
    let (backed, late) = (claim(1, 0, "a"), claim(3, 4, "a"));
    let mut unsigned = proofs(backed, &[0]);
    unsigned[0].batch.signatures.signatures.rotate_left(1);

    let cases = [
        sound("its hash won", backed, &[0], Fate::Backed),
        sound("another hash won", claim(1, 3, "b"), &[0], Fate::Outvoted),
        sound(
            "one of two is no majority",
            claim(2, 0, "a"),
            &[0],
            Fate::NoConsensus,
        ),
        sound(
            "its submitter signed two",
            claim(2, 1, "b"),
            &[0],
            Fate::Conflict,
        ),
        sound("listed in the next batch", late, &[0, 1], Fate::Late),
        sound("the next batch may yet list it", late, &[0], Fate::Pending),
        sound(
            "its place is between two pages",
            claim(11, 1, "a"),
            &[0, 1],
            Fate::Absent,
        ),
        (
            "the batch that lists it is skipped",
            backed,
            proofs(backed, &[1]),
            None,
        ),
        (
            "pages that hide it",
            backed,
            proofs(claim(19, 1, "a"), &[0, 1]),
            None,
        ),
        ("a batch that no quorum signed", backed, unsigned, None),
    ];
    let case = |(why, claim, proofs, fate): (&str, Claim, Vec<FateProof>, Option<Fate>)| {
        assert_eq!(
            Fate::verify(&network.genesis, &claim, &proofs).ok(),
            fate,
            "{why}"
        );
        json!({ "why": why, "claim": claim, "proofs": proofs, "fate": fate })
    };
    cases.map(case).into()
}
