//! Reading a vote that a batch lists long after its late window, because a rescue had reopened its epoch.

use tidemark_client::Verdict;
use tidemark_types::api::{ClaimProof, FateReply, OutcomesReply};
use tidemark_types::*;

use crate::history::{batch, entry, network, serve};
use crate::mesh::{Mesh, NOW, Reply};

const AGE: u64 = 40;
const LISTED_IN: usize = 30;

/// A rescue reopens epoch 1, and a receipt of that epoch is redeemed much later. All validators but the last
/// `hiding` ones can prove that.
fn mesh(hiding: usize) -> (Mesh, Receipt) {
    let (network, vote) = (network(4, 3, AGE), entry(0, 1, 1, 0, Listing::Late));
    let key = SecretKey::from_seed(Hash::of(&0u32.to_le_bytes()).0);
    let submission = vote.claim.sign(&network.genesis, &key);
    let receipt = network.receipts(&[submission], Epoch(1)).remove(0);
    let mut batches = vec![batch(&network, 0, vec![])];
    let (rescue, rescued) = network.rescued(batches[0].header().clone());
    let entries = |epoch| Vec::from_iter((epoch == LISTED_IN as u64).then_some(vote));
    batches.extend((1..NOW.0 + AGE).map(|it| batch(&rescued, it, entries(it))));

    let window = &batches[1..=1 + network.genesis.limits().late_window as usize];
    let reply = |fate, later: &[FinalBatch]| FateReply {
        claim: vote.claim,
        fate,
        held: false,
        proofs: Vec::from_iter(
            (window.iter().chain(later)).map(|it| FateProof::new(it, &vote.claim).unwrap()),
        ),
    };
    let hidden = reply(Fate::Redeemable, &[]);
    let shown = reply(Fate::Late, &batches[LISTED_IN..=LISTED_IN]);
    let proof = |batch| ClaimProof::new(batch, &vote.claim).unwrap().0;
    let outcomes = encode(&OutcomesReply {
        batches: window.iter().map(|it| it.signed.clone()).collect(),
        proofs: vec![window.iter().map(proof).collect()],
    });
    let batches = Vec::from_iter(batches.iter().map(FinalBatch::to_bytes));
    let mesh = Mesh::start(network, &[], move |_, asked| {
        match asked.route.split(['/', '?']).next() {
            Some("handovers") => Reply::json(&[&rescue]),
            Some("outcomes") => Reply::Binary(outcomes.clone()),
            Some("submissions") if asked.server + hiding >= 4 => Reply::json(&hidden),
            Some("submissions") => Reply::json(&shown),
            _ => serve(&batches, asked),
        }
    });
    (mesh, receipt)
}

#[tokio::test]
async fn a_score_counts_it_for_its_own_epoch() {
    let (mesh, _) = mesh(0);
    let keys = &mesh.client.genesis().charter().submitters[..1];
    for (first, last, late) in [(1, 1, 1), (0, 35, 1), (2, 35, 0)] {
        let epochs = Epoch(first)..=Epoch(last);
        let score = mesh.client.scores(keys, epochs, |_, _| {}).await.unwrap()[0].unwrap();
        assert_eq!((score.late, score.missed), (late, last + 1 - first - late));
    }
}

/// The first validator to be asked is chosen at random, so this tries many clients.
#[tokio::test]
async fn one_validator_cannot_hide_the_listing() {
    for _ in 0..24 {
        let (mesh, receipt) = mesh(1);
        let verdict = mesh.client.check_promise(&receipt).await.unwrap();
        let epoch = Epoch(LISTED_IN as u64);
        assert!(
            matches!(verdict, Verdict::Kept { epoch: it, .. } if it == epoch),
            "{verdict:?}"
        );
        let proved = mesh.client.fate(receipt.claim()).await.unwrap();
        assert_eq!(proved.fate, Fate::Late);
    }
}

#[tokio::test]
async fn until_it_is_shown_the_receipt_is_redeemable_and_not_broken() {
    let (mesh, receipt) = mesh(4);
    let verdict = mesh.client.check_promise(&receipt).await.unwrap();
    assert!(matches!(verdict, Verdict::Redeemable { .. }), "{verdict:?}");
    let proved = mesh.client.fate(receipt.claim()).await.unwrap();
    assert_eq!(proved.fate, Fate::Redeemable);
}

/// The reply does not name its era, so the client hears of the rescue only as it verifies the headers.
#[tokio::test]
async fn a_client_from_before_the_rescue_does_not_call_its_outcome_absent() {
    let (mesh, receipt) = mesh(4);
    let claims = [*receipt.claim()];
    let fates = mesh.client.outcomes(&claims, ValidatorId(0)).await;
    assert_eq!(fates.unwrap(), [Fate::Redeemable]);
}

#[tokio::test]
async fn its_outcome_is_late_once_it_is_listed_even_if_one_validator_hides_that() {
    for _ in 0..24 {
        let (mesh, receipt) = mesh(1);
        let claims = [*receipt.claim()];
        let fates = mesh.client.outcomes(&claims, ValidatorId(3)).await;
        assert_eq!(fates.unwrap(), [Fate::Late]);
    }
}
