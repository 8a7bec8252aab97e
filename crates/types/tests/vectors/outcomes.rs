//! Proofs of outcomes from a batch's statement.

use std::sync::Arc;

use serde_json::{Value, json};
use tidemark_types::outcome::*;
use tidemark_types::*;

use crate::attested::Attested;
use crate::network::claim;

const EPOCH: u64 = 2;

/// A claim of the batch's own epoch.
fn vote(project: u32, submitter: u32, content: &str) -> Claim {
    Claim {
        epoch: Epoch(EPOCH),
        ..claim(project, submitter, content)
    }
}

/// Submitters 1, 2, 5 and 9 have entries, so the tree has eight leaves.
fn outcomes(network: &Attested) -> Outcomes {
    let entry = |claim, listing| Entry { claim, listing };
    let entries = Entries::from_iter([
        entry(vote(0, 1, "a"), Listing::Counted),
        entry(vote(0, 2, "b"), Listing::Counted),
        entry(vote(0, 5, "a"), Listing::Counted),
        entry(claim(1, 1, "a"), Listing::Late),
        entry(vote(1, 1, "a"), Listing::Counted),
        entry(vote(1, 9, "b"), Listing::Counted),
    ]);
    let results = Paged::new(vec![ProjectResult {
        hash: Some(vote(0, 1, "a").hash),
        ..ProjectResult::unsubmitted(ProjectId(0))
    }]);
    let header = BatchHeader {
        results: results.commitment(),
        entries: entries.commitment(),
        ..network.chain.header(EPOCH)
    };
    let tree = Arc::new(OutcomeTree::new(Arc::new(FinalBatch {
        signed: network.chain.sign(header).into(),
        results,
        entries,
    })));
    let signable = tree.statement().signed_by(network.genesis());
    let combined = (network.attesters(EPOCH)).combine(&signable, &network.shares(EPOCH, &signable));
    let statement = SignedStatement {
        statement: tree.statement(),
        signature: combined.signature.unwrap(),
    };
    Outcomes { statement, tree }
}

fn case(
    why: &str,
    eras: &Genesis,
    (proof, claims): (OutcomeProof, &[Claim]),
    expected: Result<&[Option<Fate>], &str>,
) -> Value {
    let read = || {
        let excerpt = proof.clone().unfold()?;
        excerpt.statement().verify(eras)?;
        claims.iter().map(|it| excerpt.read(it)).collect()
    };
    let found: Result<Vec<_>, Invalid> = read();
    let found = found.as_deref().map_err(|why| match why {
        Invalid::Replaced => "replaced",
        _ => "invalid",
    });
    assert_eq!(found, expected, "{why}");
    json!({
        "why": why,
        "genesis": eras.charter(),
        "handovers": Vec::from_iter(eras.handovers_after(0)),
        "proof": proof,
        "encoding": const_hex::encode(encode(&proof)),
        "claims": claims,
        "fates": expected.ok(),
        "verdict": expected.err().unwrap_or("valid"),
    })
}

pub fn vectors() -> Vec<Value> {
    use Fate::{Backed, Late, NoConsensus, Outvoted};
    let mut network = Attested::new(4);
    let (outcomes, eras) = (outcomes(&network), network.genesis().clone());
    let prove = |claims: &[Claim]| {
        let submitters = Vec::from_iter(claims.iter().map(|it| it.submitter));
        outcomes.prove(&submitters, usize::MAX).unwrap()
    };
    let valid =
        |why, claims: &[_], fates: &[_]| case(why, &eras, (prove(claims), claims), Ok(fates));
    let own = [
        vote(0, 1, "a"),
        claim(1, 1, "a"),
        vote(1, 1, "a"),
        vote(0, 1, "b"),
    ];
    let several = [
        vote(0, 2, "b"),
        vote(0, 3, "a"),
        vote(1, 9, "b"),
        vote(0, 0, "a"),
    ];
    let invalid = |why, change: &dyn Fn(&mut OutcomeProof)| {
        let mut proof = prove(&several);
        change(&mut proof);
        case(why, &eras, (proof, &several), Err("invalid"))
    };
    network.chain.rescue_after(EPOCH - 1);
    vec![
        valid(
            "one submitter",
            &own,
            &[Some(Backed), Some(Late), Some(NoConsensus), None],
        ),
        valid(
            "a submitter after the last",
            &[vote(0, u32::MAX, "a")],
            &[None],
        ),
        valid(
            "several submitters",
            &several,
            &[Some(Outvoted), None, Some(NoConsensus), None],
        ),
        invalid("another submitter's leaf", &|it| *it = prove(&own)),
        invalid("a row is left out", &|it| it.leaves[1].leaf.rows.clear()),
        invalid("a fate is changed", &|it| {
            it.leaves[1].leaf.rows[0].fate = Backed
        }),
        invalid("an empty leaf is widened", &|it| {
            it.leaves[0].leaf.last.0 += 2
        }),
        invalid("the leaves are out of order", &|it| it.leaves.swap(0, 1)),
        invalid("an unproved leaf repeats an index", &|it| {
            it.leaves.insert(1, it.leaves[1].clone());
            it.leaves[1].leaf.rows.clear();
        }),
        invalid("a sibling too many", &|it| it.siblings.push(Hash::ZERO)),
        invalid("another epoch than was signed", &|it| {
            it.statement.statement.epoch.0 += 1
        }),
        case(
            "a rescue has replaced the batch",
            network.genesis(),
            (prove(&own), &own),
            Err("replaced"),
        ),
    ]
}
