//! What a member of a crowd makes of the signed refusals that its validator shows it.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_client::{First, Suspects, unix_ms};
use tidemark_types::api::{CompactReply, SignedRefusal};
use tidemark_types::{Epoch, Hash, ProjectId, RefusalCode, ValidatorId, encode};
use tokio::time::timeout;

use crate::crowds::crowded;
use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply};

const EPOCH_MS: u32 = 12_000;

/// Validator 0 of seven shows the refusals of 0 to 3, which it signs by `sign`. Those from `working` on give
/// receipts. Returns whether a vote for `epoch` got one within an epoch's time, and whom it asked.
async fn play(
    epoch: Epoch,
    working: usize,
    sign: fn(&Network, u8) -> SignedRefusal,
) -> (bool, BTreeSet<usize>) {
    let script = move |network: &Network, asked: &Asked| {
        let sent = &asked.submit.submissions;
        if asked.route != "submissions" {
            return Reply::json(&[(); 0]);
        } else if asked.server >= working {
            return Reply::answers(network.receipts(sent, NOW).into_iter().map(Ok));
        }
        let refusals = vec![Err(RefusalCode::NoQuorum.retry_after(500)); sent.len()];
        let signers = (0..4).filter(|_| asked.server == 0);
        let list = Vec::from_iter(signers.map(|it| sign(network, it)));
        Reply::Binary(encode(&(CompactReply::new(sent, refusals), list)))
    };
    let mesh = Mesh::start(crowded(7, EPOCH_MS), &[], script);
    let vote = mesh.submitter().sign(ProjectId(0), epoch, Hash::ZERO);
    let (vote, suspects) = ([vote.unwrap()], Suspects::default());
    let voting = (mesh.client).submit_to(None, &vote, First::One(ValidatorId(0)), &suspects);
    let ended = timeout(Duration::from_millis(EPOCH_MS.into()), voting).await;
    let asked = mesh.log().into_iter().map(|it| it.server);
    let is_served = ended.is_ok_and(|it| it.answers[0].is_ok());
    (is_served, asked.filter(|it| *it != ANCHOR).collect())
}

fn signed_at(network: &Network, signer: u8, at_ms: u64) -> SignedRefusal {
    let key = &network.keys[usize::from(signer)];
    SignedRefusal::new(&network.genesis, ValidatorId(signer), key, at_ms)
}

fn fresh(network: &Network, signer: u8) -> SignedRefusal {
    signed_at(network, signer, unix_ms())
}

#[tokio::test]
async fn a_majoritys_refusals_spare_all_calls_but_one_which_finds_any_quorum_that_works() {
    let (outage, lie) = tokio::join!(play(NOW, 7, fresh), play(NOW, 4, fresh));
    assert_eq!((outage.0, lie.0), (false, true));
    for asked in [outage.1, lie.1] {
        assert!(matches!(Vec::from_iter(asked)[..], [0, 4..7]));
    }
}

#[tokio::test]
async fn refusals_that_are_old_forged_too_few_or_from_before_the_votes_epoch_spare_no_call() {
    let plays = [
        play(NOW, 7, |it, signer| signed_at(it, signer, unix_ms() - 2500)),
        play(NOW, 7, |it, signer| fresh(it, signer.min(2))),
        play(NOW, 7, |it, signer| SignedRefusal {
            validator: ValidatorId(signer),
            ..fresh(it, 0)
        }),
        play(NOW.plus(2), 7, fresh),
    ];
    for (_, asked) in futures_util::future::join_all(plays).await {
        assert!(asked.len() >= 3, "{asked:?}");
    }
}
