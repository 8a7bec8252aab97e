use std::time::Duration;

use tidemark_client::{Error, Verdict};
use tidemark_types::api::{BatchReply, FateReply, Problem, RequestCode, ResultReply};
use tidemark_types::*;
use tokio::time::timeout;

use crate::eras::log_in_touch;
use crate::mesh::{ANCHOR, Asked, Mesh, Network, Reply, submitter_key};

pub const CLAIM: Claim = Claim {
    project: ProjectId(3),
    epoch: Epoch(1),
    submitter: SubmitterId(0),
    hash: Hash([7; 32]),
};
/// What batches 0 to 3 list.
pub const ON_TIME: &[&[Claim]] = &[&[], &[CLAIM], &[], &[]];
pub const LATE: &[&[Claim]] = &[&[], &[], &[CLAIM], &[]];

fn network() -> Network {
    Network::new(7, 300_000)
}

pub fn whole(batch: &FinalBatch) -> BatchReply {
    BatchReply::new(
        SignedHeader::clone(&batch.signed),
        Some(batch.results.to_vec()),
    )
}

fn stream(replies: impl IntoIterator<Item = BatchReply>) -> Reply {
    let line = |reply| serde_json::to_string(&reply).unwrap() + "\n\n";
    Reply::Body(200, replies.into_iter().map(line).collect())
}

fn fate(network: &Network, chain: &[FinalBatch]) -> FateReply {
    let proofs: Vec<_> = chain[1..]
        .iter()
        .flat_map(|batch| FateProof::new(batch, &CLAIM))
        .collect();
    FateReply {
        claim: CLAIM,
        fate: Fate::verify(&network.genesis, &CLAIM, &proofs).unwrap(),
        held: false,
        proofs,
    }
}

pub fn result(batch: &FinalBatch) -> ResultReply {
    let proof = batch.prove_result(CLAIM.project);
    let result = batch.header().result(CLAIM.project, &proof).unwrap();
    ResultReply {
        result,
        batch: SignedHeader::clone(&batch.signed),
        proof,
    }
}

/// What an honest server says, if its batches list these claims.
pub fn honest(network: &Network, listed: &[&[Claim]], asked: &Asked) -> Reply {
    let chain = network.chain(listed);
    let not_final = || Reply::problem(&Problem::new(RequestCode::NotFinal, "not yet"));
    let batch = |epoch: &str| chain.get(epoch.parse::<usize>().unwrap());
    match asked.route.split(['/', '?', '=']).collect::<Vec<_>>()[..] {
        ["stream", "from", from] => stream(chain.iter().skip(from.parse().unwrap()).map(whole)),
        ["handovers", ..] => Reply::Body(200, "[]".into()),
        ["batches", "latest", ..] => Reply::json(&whole(chain.last().unwrap())),
        ["submissions", ..] => Reply::json(&fate(network, &chain)),
        ["batches", epoch, "results", "3"] => Reply::json(&result(batch(epoch).unwrap())),
        ["batches", epoch, ..] => batch(epoch).map_or_else(not_final, |b| Reply::json(&whole(b))),
        _ => panic!("no such route: {}", asked.route),
    }
}

#[tokio::test]
async fn a_batch_is_read_past_servers_that_hang_doctor_it_or_give_another() {
    let mesh = Mesh::start(network(), &[], |network, asked| {
        let chain = network.chain(ON_TIME);
        match asked.turn {
            0 => Reply::Hang,
            1 => Reply::json(&BatchReply {
                results: Some(Vec::new()),
                ..whole(&chain[1])
            }),
            2 => Reply::json(&BatchReply {
                results: None,
                ..whole(&chain[1])
            }),
            3 => Reply::json(&whole(&chain[2])),
            4..6 => honest(network, &[], asked),
            _ if asked.route.starts_with("batches/latest") => log_in_touch(network, asked),
            _ => honest(network, ON_TIME, asked),
        }
    });
    let reply = mesh.client.batch(Epoch(1)).await.unwrap().unwrap();
    assert_eq!(reply.results.unwrap()[0].hash, Some(CLAIM.hash));
    assert!(mesh.client.batch(Epoch(4)).await.unwrap().is_none());
}

#[tokio::test]
async fn a_result_must_be_the_one_that_its_proof_shows_for_the_epoch_asked() {
    let mesh = Mesh::start(network(), &[], |network, asked| {
        let chain = network.chain(ON_TIME);
        let nothing = ProjectResult::unsubmitted(CLAIM.project);
        match asked.turn {
            0 => Reply::json(&ResultReply {
                result: nothing,
                ..result(&chain[1])
            }),
            1 => Reply::json(&result(&chain[2])),
            _ => honest(network, ON_TIME, asked),
        }
    });
    let reply = mesh
        .client
        .result(Epoch(1), CLAIM.project)
        .await
        .unwrap()
        .unwrap();
    assert_eq!(reply.result.hash, Some(CLAIM.hash));
}

#[tokio::test]
async fn a_fate_is_not_taken_on_a_validators_word_or_left_pending_on_the_word_of_f() {
    let mesh = Mesh::start(network(), &[], |network, asked| match asked.turn {
        0 => Reply::json(&FateReply {
            fate: Fate::Absent,
            ..fate(network, &network.chain(LATE))
        }),
        1..3 => honest(network, &LATE[..2], asked),
        _ => honest(network, LATE, asked),
    });
    assert_eq!(mesh.client.fate(&CLAIM).await.unwrap().fate, Fate::Late);
}

#[tokio::test]
async fn following_skips_and_repeats_nothing_when_streams_break_or_lie() {
    let mesh = Mesh::start(network(), &[], |network, asked| {
        let mut chain: Vec<_> = network.chain(ON_TIME).iter().map(whole).collect();
        match asked.turn {
            0 => stream(chain.drain(..1)),
            1 => stream(chain.drain(2..)),
            2 => stream([chain[1].clone(), chain[1].clone()]),
            3 => {
                chain[2].batch.signatures.signatures.swap(0, 1);
                stream(chain.drain(2..))
            }
            _ => honest(network, ON_TIME, asked),
        }
    });
    let mut follower = mesh.client.follow(Epoch(0));
    for epoch in 0..4 {
        let reply = follower.next().await.unwrap();
        assert_eq!(
            (reply.epoch, reply.verify(mesh.client.genesis())),
            (Epoch(epoch), Ok(()))
        );
    }
    assert!(
        matches!(follower.next().await, Err(Error::Unreachable { .. })),
        "all streams end"
    );
}

/// A mesh of 25, in which the anchor log and the first eight validators to be asked all hang.
fn mesh_that_hangs_nine_times() -> Mesh {
    Mesh::start(
        Network::new(25, 300_000),
        &[],
        |network, asked| match asked.turn {
            0..9 => Reply::Hang,
            _ => honest(network, ON_TIME, asked),
        },
    )
}

#[tokio::test]
async fn servers_that_hang_are_waited_for_together_and_not_in_turn() {
    let meshes = [mesh_that_hangs_nine_times(), mesh_that_hangs_nine_times()];
    let mut follower = meshes[0].client.follow(Epoch(0));
    let both = async { tokio::try_join!(follower.next(), meshes[1].client.batch(Epoch(0))) };
    timeout(Duration::from_secs(3), both)
        .await
        .expect("four doublings take 2 s")
        .unwrap();

    let asked = meshes[0].log().len();
    assert_eq!(follower.next().await.unwrap().epoch, Epoch(1));
    assert_eq!(
        meshes[0].log().len(),
        asked,
        "it stays with the one that delivered"
    );
}

#[tokio::test]
async fn a_follower_that_is_cancelled_again_and_again_still_leaves_servers_that_hang() {
    let mesh = mesh_that_hangs_nine_times();
    let mut follower = mesh.client.follow(Epoch(0));
    for _ in 0..50 {
        if let Ok(reply) = timeout(Duration::from_millis(100), follower.next()).await {
            return assert_eq!(reply.unwrap().epoch, Epoch(0));
        }
    }
    panic!("no batch came in 5 s");
}

#[tokio::test]
async fn following_stops_at_a_signed_batch_of_another_chain() {
    let mesh = Mesh::start(network(), &[], |network, asked| match asked.server {
        ANCHOR => honest(network, &ON_TIME[..2], asked),
        _ => honest(network, LATE, asked),
    });
    let mut follower = mesh.client.follow(Epoch(1));
    follower.next().await.unwrap();
    assert!(matches!(follower.next().await, Err(Error::Rival(Epoch(1)))));
}

/// The verdict on a receipt for batch `deadline`, given what validators and the anchor log hold.
async fn verdict(
    deadline: u64,
    held: &'static [&[Claim]],
    anchored: &'static [&[Claim]],
) -> Result<Verdict, Error> {
    let network = network();
    let submission = CLAIM.sign(&network.genesis, &submitter_key());
    let receipt = network.receipts(&[submission], Epoch(deadline)).remove(0);
    let mesh = Mesh::start(network, &[0, 1], move |network, asked| {
        honest(
            network,
            if asked.server == ANCHOR {
                anchored
            } else {
                held
            },
            asked,
        )
    });
    mesh.client.check_promise(&receipt).await
}

#[tokio::test]
async fn a_promise_is_kept_by_a_listing_up_to_its_deadline_and_broken_by_a_later_one() {
    let kept = |epoch, fate| Verdict::Kept {
        epoch: Epoch(epoch),
        fate,
        anchored: true,
    };
    assert_eq!(
        verdict(2, ON_TIME, ON_TIME).await.unwrap(),
        kept(1, Fate::Backed)
    );
    assert_eq!(verdict(2, LATE, LATE).await.unwrap(), kept(2, Fate::Late));
    assert!(matches!(
        verdict(1, LATE, LATE).await,
        Ok(Verdict::Broken { .. })
    ));
}

#[tokio::test]
async fn a_verdict_waits_for_the_anchor_log_and_never_contradicts_it() {
    assert_eq!(
        verdict(2, &LATE[..2], &LATE[..2]).await.unwrap(),
        Verdict::Pending
    );
    assert_eq!(
        verdict(2, LATE, &LATE[..2]).await.unwrap(),
        Verdict::Pending
    );
    assert!(matches!(
        verdict(2, ON_TIME, LATE).await,
        Err(Error::Rival(Epoch(1)))
    ));
}

#[tokio::test]
async fn a_reply_that_is_far_longer_than_any_header_is_not_read() {
    for (padding, is_read) in [(0, true), (2 << 20, false)] {
        let mesh = Mesh::start(network(), &[], move |network, asked| {
            let header = serde_json::to_string(&whole(&network.chain(ON_TIME)[0])).unwrap();
            let body = if asked.route.starts_with("handovers") {
                "[]"
            } else {
                &header
            };
            Reply::Body(200, " ".repeat(padding) + body)
        });
        let server = mesh.client.validator(ValidatorId(0));
        assert_eq!(server.handovers(0).await.is_ok(), is_read);
        assert_eq!(server.header(Epoch(0)).await.is_ok(), is_read);
        assert_eq!(server.latest_header().await.is_ok(), is_read);
    }
}

/// Only a signed header that counts so many results makes room for them.
#[tokio::test]
async fn a_long_reply_is_read_only_if_its_header_is_final_and_needs_the_room() {
    const RESULTS: u32 = 200_000;
    let network = network();
    let results = (0..RESULTS).map(|it| ProjectResult::unsubmitted(ProjectId(it)));
    let results = Vec::from_iter(results);
    let small = whole(&network.chain(ON_TIME)[0]);
    let header = BatchHeader {
        results: Commitment::of(&results),
        ..small.batch.header.clone()
    };
    let real = BatchReply::new(network.sign(header), Some(results));
    let mut forged = real.clone();
    forged.batch.signatures.signatures.swap(0, 1);
    let line = |reply: &BatchReply| serde_json::to_string(reply).unwrap() + "\n";
    let padded = line(&small).replace("}\n", &(" ".repeat(10 << 20) + "}\n"));
    let replies = [line(&real), line(&forged), padded];
    let mesh = Mesh::start(network, &[], move |_, asked| {
        Reply::Body(200, replies.get(asked.server).cloned().unwrap_or_default())
    });

    for (server, epoch, is_read) in [(0, 0, true), (0, 1, false), (1, 0, false), (2, 0, false)] {
        let (server, epoch) = (mesh.client.validator(ValidatorId(server)), Epoch(epoch));
        assert_eq!(server.batch(epoch).await.is_ok(), is_read);
        let streamed = server.stream(epoch).await.unwrap().next().await;
        assert_eq!(streamed.is_ok(), is_read);
    }
}

/// Validators say that for a moment after a stall, and on one machine they all stall at once.
#[tokio::test]
async fn a_wait_for_a_fate_outlasts_a_moment_in_which_every_validator_is_recovering() {
    let mesh = Mesh::start(network(), &[ANCHOR], |network, asked| {
        if asked.turn < 7 || asked.route != "outcomes" {
            return Reply::problem(&RefusalCode::Recovering.retry_after(1000).into());
        }
        let batch = &network.chain(ON_TIME)[1];
        Reply::Binary(encode(&api::OutcomesReply {
            batches: vec![batch.signed.clone()],
            proofs: vec![vec![api::ClaimProof::new(batch, &CLAIM).unwrap().0]],
        }))
    });
    let fates = mesh.client.outcomes(&[CLAIM], ValidatorId(0)).await;
    assert_eq!(fates.unwrap(), [Fate::Backed]);
}
