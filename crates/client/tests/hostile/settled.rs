//! Readers believe no batch that a rescue could replace, and none that retired keys could have forged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidemark_client::{Error, Verdict};
use tidemark_types::api::{
    BatchReply, ClaimProof, OutcomesReply, Problem, RequestCode, Settlement,
};
use tidemark_types::attestation::{Attesters, Statement};
use tidemark_types::*;
use tokio::time::timeout;

use crate::eras::Rescued;
use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply, epoch_to_settle, submitter_key};
use crate::reading::{CLAIM, LATE, ON_TIME, honest, result, whole};

/// A history whose last batch lists the claim.
pub const LAST: &[&[Claim]] = &[&[], &[CLAIM]];

fn outcomes(network: &Network) -> OutcomesReply {
    let batch = &network.chain(LAST)[1];
    OutcomesReply {
        batches: vec![batch.signed.clone()],
        proofs: vec![vec![ClaimProof::new(batch, &CLAIM).unwrap().0]],
    }
}

/// What a server says that has these batches, and no attestation.
pub fn stopped_at(network: &Network, listed: &[&[Claim]], asked: &Asked) -> Reply {
    let last = network.chain(listed).pop().unwrap();
    match (epoch_to_settle(&asked.route), &*asked.route) {
        (Some(epoch), _) if epoch < last.epoch() => Reply::json(&Settlement::Followed(last.signed)),
        (Some(_), _) => Reply::problem(&Problem::new(RequestCode::NotAttested, "No.")),
        (_, "outcomes") => Reply::Binary(encode(&outcomes(network))),
        (_, "batches/latest/results/3") => Reply::json(&result(&last)),
        _ => honest(network, listed, asked),
    }
}

/// A network in which the claim's epoch has just ended, and what attests its headers.
fn young_network(left_ms: u64) -> (Network, impl Fn(&BatchHeader) -> Settlement) {
    let mut network = Network::new(4, left_ms);
    let coin = tidemark_ceremony::in_memory(&network.keys);
    let mut charter = network.genesis.charter().clone();
    charter.start_ms += (NOW.0 - 2) * u64::from(charter.epoch_ms);
    charter.coin = coin.public.clone();
    network.genesis = Genesis::new(charter).unwrap().into();
    let genesis = network.genesis.clone();
    (network, move |header: &BatchHeader| {
        let (attesters, statement) = (
            Attesters::of(&genesis).unwrap(),
            Statement::of(&genesis, header).unwrap(),
        );
        let parts = Vec::from_iter(
            coin.shares
                .iter()
                .map(|it| attesters.attester(it).unwrap().sign(&statement)),
        );
        Settlement::Attested(attesters.combine(&statement, &parts).signature.unwrap())
    })
}

#[tokio::test]
async fn without_the_log_every_read_is_one_batch_behind() {
    const EARLIER: Claim = Claim {
        epoch: Epoch(0),
        ..CLAIM
    };
    let network = young_network(300_000).0;
    let submission = CLAIM.sign(&network.genesis, &submitter_key());
    let receipt = network.receipts(&[submission], CLAIM.epoch).remove(0);
    let mesh = Mesh::start(network, &[ANCHOR], |network, asked| {
        stopped_at(network, &[&[EARLIER], &[CLAIM]], asked)
    });
    let mesh = mesh.settling_by_script();
    let client = &mesh.client;
    assert_eq!(client.batch(CLAIM.epoch).await.unwrap(), None);
    assert_eq!(
        client.result(CLAIM.epoch, CLAIM.project).await.unwrap(),
        None
    );
    assert!(client.entries(CLAIM.epoch).await.unwrap().is_none());
    assert_eq!(client.fate(&CLAIM).await.unwrap().fate, Fate::Pending);
    assert_eq!(
        client.check_promise(&receipt).await.unwrap(),
        Verdict::Pending
    );
    assert_eq!(client.latest().await.unwrap().unwrap().epoch, Epoch(0));
    let found = client
        .last_agreed(CLAIM.project, 1, Epoch(0))
        .await
        .unwrap();
    assert_eq!(found.agreed.unwrap().batch.header.epoch, Epoch(0));
    assert!(!found.confirmed, "a final batch has a later hash");
}

#[tokio::test]
async fn a_wait_for_a_batch_that_has_no_attestation_ends_with_its_successor() {
    let has_successor = Arc::new(AtomicBool::new(false));
    let flag = has_successor.clone();
    let mesh = Mesh::start(young_network(1000).0, &[ANCHOR], move |network, asked| {
        stopped_at(
            network,
            &ON_TIME[..2 + usize::from(flag.load(Relaxed))],
            asked,
        )
    });
    let mesh = mesh.settling_by_script();
    let mut follower = mesh.client.follow(CLAIM.epoch);
    let mut fates = Box::pin(mesh.client.outcomes(&[CLAIM], ValidatorId(0)));
    let moment = Duration::from_millis(500);
    assert!(timeout(moment, follower.next()).await.is_err());
    assert!(timeout(moment, &mut fates).await.is_err());
    has_successor.store(true, Relaxed);
    assert_eq!(follower.next().await.unwrap().epoch, CLAIM.epoch);
    assert_eq!(fates.await.unwrap(), [Fate::Backed]);
}

#[tokio::test]
async fn an_attestation_comes_with_the_outcomes_and_another_batchs_will_not_do() {
    let (network, attest) = young_network(599_000);
    let mesh = Mesh::start(network, &[ANCHOR], move |network, asked| {
        let listed: &[&[Claim]] = if asked.server == 0 { &[&[], &[]] } else { LAST };
        Reply::Binary(encode(&(
            outcomes(network),
            attest(network.chain(listed)[1].header()),
        )))
    });
    let mesh = mesh.settling_by_script();
    let fates = mesh.client.outcomes(&[CLAIM], ValidatorId(0)).await;
    assert_eq!(fates.unwrap(), [Fate::Backed]);
    assert_eq!(
        Vec::from_iter(mesh.log().into_iter().map(|it| it.route)),
        ["outcomes"; 2]
    );
}

#[tokio::test]
async fn a_server_that_lacks_the_route_settles_a_batch_by_its_latest_header() {
    let mesh =
        Mesh::start(
            Network::new(4, 300_000),
            &[ANCHOR],
            |network, asked| match epoch_to_settle(&asked.route) {
                Some(_) => Reply::problem(&Problem::new(RequestCode::NotFound, "No.")),
                None => honest(network, ON_TIME, asked),
            },
        );
    let mesh = mesh.settling_by_script();
    assert_eq!(mesh.client.fate(&CLAIM).await.unwrap().fate, Fate::Backed);
}

/// Three founders have left. Whoever is asked first forges a batch of the founders' era that lacks the claim.
#[tokio::test]
async fn retired_keys_cannot_forge_a_batch_of_their_own_era_for_a_reader() {
    for dead in [&[][..], &[ANCHOR]] {
        let (mut network, next) = (Network::new(7, 300_000), Network::new(4, 300_000));
        network.hand_over_to(&next, Epoch(2), Epoch(4));
        let forged = whole(&network.chain(&[&[], &[]])[1]);
        let lie = forged.clone();
        let mesh = Mesh::start(network, dead, move |network, asked| match asked.turn {
            0 => Reply::json(&lie),
            _ => honest(network, ON_TIME, asked),
        });
        let read = mesh.client.batch(CLAIM.epoch).await.unwrap().unwrap();
        assert_eq!(read.results.unwrap().len(), 1);
        forged.verify(&mesh.client.eras()).unwrap();
        let verdict = mesh.client.is_settled(&forged.batch).await;
        assert!(matches!(verdict, Err(Error::Unvouched(_))), "{verdict:?}");
    }
}

/// A real batch, a run of gaps before epoch `REOPENS`, and that epoch's batch.
const REOPENS: Epoch = Epoch(12);

fn header_among_gaps(network: &Network, epoch: Epoch) -> BatchReply {
    let mut header = network.chain(&[&[]])[0].header().clone();
    header.epoch = epoch;
    header.schedule.open[0].epoch = REOPENS.max(epoch.next());
    if (Epoch(1)..REOPENS).contains(&epoch) {
        header.digests = ValidatorSet::default();
    }
    BatchReply::new(network.sign(header), Some(Vec::new()))
}

#[tokio::test]
async fn gaps_that_were_signed_together_do_not_settle_each_other() {
    for (last, settled) in [(Epoch(11), Epoch(0)), (REOPENS, Epoch(11))] {
        let mesh = Mesh::start(
            Network::new(4, 300_000),
            &[ANCHOR],
            move |network, asked| {
                let named = asked.route.split(['/', '?']).nth(1);
                let epoch = named.and_then(|it| it.parse().ok()).unwrap_or(last);
                let reply = header_among_gaps(network, epoch);
                // Whatever is asked for, the last header is offered as the settlement.
                match epoch_to_settle(&asked.route) {
                    Some(_) => Reply::json(&Settlement::Followed(
                        header_among_gaps(network, last).batch.into(),
                    )),
                    None if asked.route.starts_with("batches") => Reply::json(&reply),
                    None => honest(network, ON_TIME, asked),
                }
            },
        );
        let mesh = mesh.settling_by_script();
        let gap = mesh.client.batch(Epoch(5)).await.unwrap();
        assert_eq!(gap.is_some(), last == REOPENS);
        assert_eq!(
            mesh.client.newest_settled(last).await.unwrap(),
            Some(settled)
        );
    }
}

/// The liar tells of the rescue only with the successor, which follows the batch that replaced its own.
#[tokio::test]
async fn the_rescued_meshs_batches_settle_none_that_it_replaced() {
    let mesh = Mesh::start(young_network(599_000).0, &[ANCHOR], |old, asked| {
        let rescued = Rescued::new(old);
        match epoch_to_settle(&asked.route) {
            Some(_) => {
                let later = rescued.network.chain(LATE).pop().unwrap().signed;
                Reply::InEra(
                    Rescue::STRIDE,
                    Reply::json(&Settlement::Followed(later)).into(),
                )
            }
            None if asked.route == "outcomes" => Reply::Binary(encode(&outcomes(old))),
            None => rescued.says(asked),
        }
    });
    let mesh = mesh.settling_by_script();
    let fates = mesh.client.outcomes(&[CLAIM], ValidatorId(0)).await;
    assert!(
        matches!(fates, Err(Error::Invalid(Invalid::Replaced))),
        "{fates:?}"
    );
}

#[test]
fn no_changed_byte_of_a_settlement_passes() {
    let (network, attest) = young_network(1000);
    let chain = network.chain(ON_TIME);
    let header = chain[1].header();
    for settlement in [
        attest(header),
        Settlement::Followed(chain[2].signed.clone()),
    ] {
        settlement.verify(&network.genesis, header).unwrap();
        assert!(
            settlement
                .verify(&network.genesis, chain[2].header())
                .is_err()
        );
        let bytes = encode(&settlement);
        for place in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[place] ^= 1 << (place % 8);
            let read = decode::<Settlement>(&changed);
            assert!(
                read.and_then(|it| it.verify(&network.genesis, header))
                    .is_err()
            );
            assert!(decode::<Settlement>(&bytes[..place]).is_err());
        }
    }
}
