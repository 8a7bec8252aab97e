//! Writes the cases with which `contracts/test.sh` tests the contract. They are too large to publish.

use serde_json::{Value, json};
use tidemark_types::*;

use crate::attested::Attested;

fn founding(network: &Attested) -> Value {
    json!({ "hash": network.genesis().hash(), "charter": network.genesis().charter() })
}

/// The key changes at epochs 13 and 33. The handover of epoch 20 keeps it, and a rescue follows epoch 30.
fn history() -> Value {
    let mut network = Attested::new(4);
    let (mut forked, mut forked_later) = (network.clone(), network.clone());
    let first = network.hand_over(10, 1);
    let same_key = network.hand_over(20, 1);
    let second = network.hand_over(30, 2);
    network.chain.rescue(Some(second.clone()));
    let (rival, later_rival) = (forked.hand_over(10, 9), forked_later.hand_over(11, 9));
    let header = |epoch| network.chain.header(epoch);
    let batches = (0..36).map(|epoch| match epoch {
        10 => network.attest(&first),
        20 => network.attest(&same_key),
        30 => network.attest(&second),
        _ => network.attest(&header(epoch)),
    });
    let mut forged = header(5);
    forged.previous = Hash::of(b"another history");
    json!({
        "genesis": founding(&network),
        "batches": Vec::from_iter(batches),
        "forged": network.attest(&forged),
        "too_late": network.attest_as(12, &header(13)),
        "too_soon": network.attest_as(13, &header(12)),
        "rival": forked.attest(&rival),
        "later_rival": forked_later.attest(&later_rival),
    })
}

fn committee(size: u8) -> Value {
    let mut network = Attested::new(size);
    let handover = network.hand_over(1_000_001, 1);
    let batches = [handover, network.chain.header(1_000_004)].map(|it| network.attest(&it));
    json!({ "size": size, "genesis": founding(&network), "batches": batches })
}

/// A batch with results for the first `count` odd projects, and proofs for the projects in `asked`.
fn results(count: u32, backers: impl Fn(u32) -> u32, asked: &[u32]) -> Value {
    let network = Attested::new(4);
    let result = |place: u32| ProjectResult {
        project: ProjectId(2 * place + 1),
        hash: (backers(place) > 30).then(|| Hash::of(&place.to_le_bytes())),
        backers: backers(place),
        submitters: 60,
    };
    let results = Paged::new((0..count).map(result).collect());
    let header = BatchHeader {
        results: results.commitment(),
        ..network.chain.header(1_000_001)
    };
    let read = |&project: &u32| {
        let proof = results.prove(|it| it.project.0.cmp(&project));
        json!({ "result": header.result(ProjectId(project), &proof).unwrap(), "proof": proof })
    };
    json!({
        "genesis": founding(&network),
        "attestation": network.attest(&header),
        "reads": Vec::from_iter(asked.iter().map(read)),
    })
}

#[test]
fn the_cases_for_the_contract_are_ones_that_this_crate_accepts() {
    let small = [0, 1, 16, 17, 48, 80, 100].map(|count| {
        let everything = Vec::from_iter(0..2 * count + 2);
        results(count, |place| 60 - place % 5 * 10, &everything)
    });
    // The dearest absence lies between two large subtrees, where the pages' paths share least.
    let large = [2000, 20_000, Registry::MOST_PROJECTS].map(|count| {
        let middle = count.next_power_of_two();
        let asked = [0, 1, 1001, 1002, 1056, middle / 2, middle, 2 * count];
        results(count, |_| 60, &asked)
    });
    let cases = json!({
        "history": history(),
        "committees": ([4, 25, 100].map(committee)),
        "small": small,
        "large": large,
    });
    let file = concat!(env!("CARGO_TARGET_TMPDIR"), "/contract-cases.json");
    // Two parts of the tests run this, and one may be reading the file while the other writes it.
    files::write_whole(file.as_ref(), cases.to_string().as_bytes()).unwrap();
}
