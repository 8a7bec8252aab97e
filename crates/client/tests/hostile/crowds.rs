//! A lone client in a large crowd, which opens connections for nothing but its votes if it can help it.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use tidemark_client::{First, Submitter, Suspects, unix_ms};
use tidemark_types::RefusalCode::Recovering;
use tidemark_types::api::{Problem, StatementRequest};
use tidemark_types::*;
use tokio::time::{Instant, sleep, timeout};

use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply};

const CLAIM: Claim = Claim {
    project: ProjectId(0),
    epoch: NOW,
    submitter: SubmitterId(0),
    hash: Hash::ZERO,
};

/// So many validators, with 100,000 submitters. The epoch [`NOW`] has just begun, and lasts this long.
pub fn crowded(size: u8, epoch_ms: u32) -> Network {
    static KEYS: LazyLock<Vec<PublicKey>> = LazyLock::new(|| {
        let key = |it: u32| SecretKey::from_seed(Hash::of(&it.to_le_bytes()).0).public();
        (1..100_000).map(key).collect()
    });
    let mut network = Network::new(size, 0).with_coin();
    let mut charter = network.genesis.charter().clone();
    charter.submitters.extend(&*KEYS);
    charter.epoch_ms = epoch_ms;
    charter.start_ms = unix_ms() - NOW.0 * u64::from(epoch_ms);
    network.genesis = Genesis::trusted(charter).unwrap().into();
    network
}

/// Every validator gives receipts. `withholds` gives the reply of one that has no statement.
fn mesh(
    network: Network,
    withholds: impl Fn(&Asked) -> Option<Reply> + Send + Sync + 'static,
) -> Mesh {
    mesh_with_log(network, Vec::new(), withholds)
}

/// The same, with an anchor log that knows of these handovers.
fn mesh_with_log(
    network: Network,
    handovers: Vec<Handover>,
    withholds: impl Fn(&Asked) -> Option<Reply> + Send + Sync + 'static,
) -> Mesh {
    let mut listed = vec![&[][..]; NOW.0 as usize];
    listed.push(&[CLAIM]);
    let outcomes = network.outcomes(network.chain(&listed).pop().unwrap());
    let script = move |network: &Network, asked: &Asked| match &*asked.route {
        "submissions" => receipts(network, asked),
        "statement" => withholds(asked).unwrap_or_else(|| {
            let request: StatementRequest = decode(&asked.body).unwrap();
            Reply::Binary(encode(&outcomes.prove(&request.submitters, 9).unwrap()))
        }),
        "handovers?after=0" if asked.server == ANCHOR => Reply::json(&handovers),
        _ => Reply::json(&[(); 0]),
    };
    Mesh::start(network, &[], script).with_statements()
}

fn receipts(network: &Network, asked: &Asked) -> Reply {
    let now = network.genesis.epoch_at(unix_ms());
    let receipts = network.receipts(&asked.submit.submissions, now);
    Reply::answers(receipts.into_iter().map(Ok))
}

/// Votes in the epoch in progress, at this validator.
async fn vote_at(mesh: &Mesh, submitter: &Submitter, validator: u8) -> bool {
    let signed = submitter.sign(CLAIM.project, mesh.client.current_epoch(), CLAIM.hash);
    let (signed, first) = ([signed.unwrap()], First::One(ValidatorId(validator)));
    let suspects = Suspects::default();
    let ended = mesh.client.submit_to(None, &signed, first, &suspects);
    ended.await.answers[0].is_ok()
}

async fn until_after_the_cutoff(mesh: &Mesh, seconds: u64) {
    let at_ms = mesh.client.genesis().cutoff_ms(NOW) + 1000 * seconds;
    sleep(Duration::from_millis(at_ms.saturating_sub(unix_ms()))).await;
}

fn servers_asked(mesh: &Mesh) -> BTreeSet<usize> {
    mesh.log().iter().map(|it| it.server).collect()
}

fn statements_asked(mesh: &Mesh) -> usize {
    let log = mesh.log();
    log.iter().filter(|it| it.route == "statement").count()
}

fn recovering() -> Reply {
    Reply::problem(&Problem::new(Recovering, "Later.").retry_after(1000))
}

#[tokio::test]
async fn members_that_share_a_client_do_not_close_each_others_connections() {
    let mesh = mesh(crowded(4, 12_000), |_| None);
    let (submitter, members) = (mesh.submitter(), [0, 1].map(|it| (it, Suspects::default())));
    let signed = [submitter.sign(CLAIM.project, NOW, CLAIM.hash).unwrap()];
    for (validator, suspects) in members.iter().cycle().take(10) {
        let first = First::One(ValidatorId(*validator));
        let ended = mesh.client.submit_to(None, &signed, first, suspects).await;
        assert!(ended.answers[0].is_ok());
    }
    let calls = mesh.calls();
    assert!(calls.len() <= 3, "{calls:?}");
}

#[tokio::test]
async fn an_outcome_that_is_slow_or_refused_follows_the_next_vote_and_opens_no_connection() {
    let play = async |trouble: fn() -> Reply| {
        let mesh = mesh(crowded(7, 12_000), move |it| (it.server == 0).then(trouble));
        let submitter = mesh.submitter();
        assert!(vote_at(&mesh, &submitter, 0).await);
        let next_vote = async {
            until_after_the_cutoff(&mesh, 7).await;
            assert_eq!(servers_asked(&mesh), [0].into());
            assert!(vote_at(&mesh, &submitter, 4).await);
        };
        let (fates, ()) = tokio::join!(submitter.outcomes(&[CLAIM]), next_vote);
        assert_eq!(fates.unwrap(), [Fate::Backed]);
        assert!(unix_ms() < mesh.client.genesis().cutoff_ms(NOW.next()));
        assert_eq!(servers_asked(&mesh), [0, 4].into());
    };
    tokio::join!(
        play(|| Reply::Hang),
        play(recovering),
        play(|| Reply::Body(502, String::new()))
    );
}

#[tokio::test]
async fn a_liar_that_gives_receipts_withholds_an_outcome_for_under_twenty_seconds() {
    let mesh = mesh(crowded(7, 4000), |it| {
        (it.server == 0).then_some(Reply::Hang)
    });
    let submitter = mesh.submitter();
    assert!(vote_at(&mesh, &submitter, 0).await);
    let votes = async {
        for seconds in (1..20).step_by(4) {
            until_after_the_cutoff(&mesh, seconds).await;
            assert!(vote_at(&mesh, &submitter, 0).await);
        }
        until_after_the_cutoff(&mesh, 20).await;
    };
    tokio::select! {
        fates = submitter.outcomes(&[CLAIM]) => assert_eq!(fates.unwrap(), [Fate::Backed]),
        () = votes => panic!("it is still withheld"),
    }
    let asked = servers_asked(&mesh);
    assert!(asked.len() == 2 && !asked.contains(&ANCHOR), "{asked:?}");
}

/// The gateway answers pings, and holds the request. A member waits 12 s at least for such a server.
// Open bug: journal/outcomes-on-time.md#the-client
#[tokio::test]
#[should_panic(expected = "the outcome is still held")]
async fn a_member_leaves_a_validator_that_has_frozen_behind_its_gateway_soon_after_the_cutoff() {
    let mesh = mesh(crowded(7, 4000), |it| {
        (it.server == 0).then_some(Reply::Hang)
    });
    let submitter = mesh.submitter();
    assert!(vote_at(&mesh, &submitter, 0).await);
    tokio::select! {
        biased;
        () = until_after_the_cutoff(&mesh, 4) => panic!("the outcome is still held"),
        fates = submitter.outcomes(&[CLAIM]) => assert_eq!(fates.unwrap(), [Fate::Backed]),
    }
}

#[tokio::test]
async fn in_an_outage_all_its_waits_together_open_a_connection_only_every_twelve_seconds() {
    let mesh = mesh(crowded(7, 2000), |_| Some(recovering()));
    let submitter = mesh.submitter();
    assert!(vote_at(&mesh, &submitter, 0).await);
    let wait = || submitter.outcomes(&[CLAIM]);
    let last_vote = async {
        until_after_the_cutoff(&mesh, 6).await;
        assert!(vote_at(&mesh, &submitter, 0).await);
        until_after_the_cutoff(&mesh, 23).await;
    };
    tokio::select! {
        _ = async { tokio::join!(wait(), wait(), wait(), wait()) } => {}
        () = last_vote => {}
    }
    let asked = servers_asked(&mesh);
    assert!(asked.len() == 2 && !asked.contains(&ANCHOR), "{asked:?}");
}

#[tokio::test]
async fn a_vote_that_nobody_answers_sends_only_a_client_with_no_receipt_to_the_anchor_log() {
    let calls_after =
        async |served: usize| {
            let mesh = Mesh::start(crowded(4, 600_000), &[], move |network, asked| match asked
                .server
            {
                ANCHOR => Reply::json(&[(); 0]),
                _ if asked.turn < served => receipts(network, asked),
                _ => Reply::Hang,
            });
            let submitter = mesh.submitter();
            for turn in 0..3 {
                assert_eq!(vote_at(&mesh, &submitter, 0).await, turn < served);
            }
            mesh.log().iter().filter(|it| it.server == ANCHOR).count()
        };
    assert_eq!(tokio::join!(calls_after(0), calls_after(1)), (1, 0));
}

#[tokio::test]
async fn an_old_outcome_is_reported_only_after_the_anchor_log_has_been_asked_in_a_drawn_turn() {
    let play = async |is_replaced: bool| {
        let network = crowded(4, 2000);
        let rescue = network.rescued(network.chain(&[&[]])[0].header().clone()).0;
        let mesh = mesh_with_log(
            network,
            Vec::from_iter(is_replaced.then_some(rescue)),
            |_| None,
        );
        let submitter = mesh.submitter();
        assert!(vote_at(&mesh, &submitter, 0).await);
        until_after_the_cutoff(&mesh, 21).await;
        assert!(vote_at(&mesh, &submitter, 0).await);
        let start = Instant::now();
        let fates = timeout(Duration::from_secs(28), submitter.outcomes(&[CLAIM])).await;
        assert_eq!(matches!(fates, Ok(Ok(_))), !is_replaced);
        let asked = servers_asked(&mesh);
        assert!(is_replaced && asked.contains(&ANCHOR) || asked == [0, ANCHOR].into());
        start.elapsed()
    };
    let (waits, _) = tokio::join!(join_all([false; 8].map(play)), play(true));
    assert!(waits.iter().any(|it| it.as_secs() >= 2), "{waits:?}");
}

#[tokio::test]
async fn a_liar_that_keeps_naming_an_era_sends_a_client_to_the_anchor_log_only_once_a_turn() {
    let mesh = Mesh::start(crowded(4, 600_000), &[], |network, asked| {
        match (&*asked.route, asked.turn) {
            ("submissions", 0) => receipts(network, asked),
            ("submissions", _) => Reply::InEra(1, receipts(network, asked).into()),
            _ => Reply::json(&[(); 0]),
        }
    });
    let submitter = mesh.submitter();
    for _ in 0..2 {
        assert!(vote_at(&mesh, &submitter, 0).await && vote_at(&mesh, &submitter, 0).await);
        assert_eq!(
            mesh.log().iter().filter(|it| it.server == ANCHOR).count(),
            1
        );
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(30)).await;
        tokio::time::resume();
    }
}

#[tokio::test]
async fn a_vote_on_a_new_connection_brings_the_request_for_its_outcome() {
    let mesh = mesh(crowded(4, 12_000), |_| None);
    let submitter = mesh.submitter();
    let statements = || {
        mesh.log()
            .iter()
            .filter(|it| it.route == "statement")
            .count()
    };
    assert!(vote_at(&mesh, &submitter, 0).await);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(statements(), 1);
    assert_eq!(submitter.outcomes(&[CLAIM]).await.unwrap(), [Fate::Backed]);
    assert_eq!(statements(), 1);
}

#[tokio::test]
async fn only_a_members_first_vote_of_an_epoch_brings_the_request_for_its_outcome() {
    let asked = async |network| {
        let mesh = mesh(network, |_| None);
        let submitter = mesh.submitter();
        assert!(vote_at(&mesh, &submitter, 0).await && vote_at(&mesh, &submitter, 0).await);
        sleep(Duration::from_secs(1)).await;
        let ahead = statements_asked(&mesh);
        assert_eq!(submitter.outcomes(&[CLAIM]).await.unwrap(), [Fate::Backed]);
        assert!(vote_at(&mesh, &submitter, 0).await);
        sleep(Duration::from_secs(1)).await;
        (ahead, statements_asked(&mesh))
    };
    let (large, small) = (crowded(4, 12_000), Network::new(4, 12_000).with_coin());
    assert_eq!(tokio::join!(asked(large), asked(small)), ((1, 1), (0, 1)));
}

#[tokio::test]
async fn a_passing_refusal_is_asked_again_on_the_open_connection() {
    let play = async |refusals: usize| {
        let count = AtomicUsize::new(0);
        let mesh = mesh(crowded(7, 8000), move |_| {
            (count.fetch_add(1, Relaxed) < refusals).then(|| Reply::Typed(recovering().into()))
        });
        let submitter = mesh.submitter();
        assert!(vote_at(&mesh, &submitter, 0).await);
        assert_eq!(submitter.outcomes(&[CLAIM]).await.unwrap(), [Fate::Backed]);
        assert_eq!(servers_asked(&mesh), [0].into());
        assert_eq!(statements_asked(&mesh), refusals + 1);
    };
    tokio::join!(play(1), play(3));
}

/// A member gets its receipt from validator 0 of ten, and then these freeze. Like real ones, validators give
/// no statement before the cutoff.
async fn frozen_after_a_receipt(frozen: &[usize]) -> (Mesh, Submitter) {
    let network = crowded(10, 12_000);
    let cutoff_ms = network.genesis.cutoff_ms(NOW);
    let mesh = mesh(network, move |_| {
        (unix_ms() < cutoff_ms).then_some(Reply::Hang)
    });
    let submitter = mesh.submitter();
    assert!(submit(&mesh, &submitter).await);
    mesh.freeze(frozen);
    (mesh, submitter)
}

async fn submit(mesh: &Mesh, submitter: &Submitter) -> bool {
    let signed = submitter.sign(CLAIM.project, mesh.client.current_epoch(), CLAIM.hash);
    submitter.submit(&[signed.unwrap()]).await[0].is_ok()
}

#[tokio::test]
async fn a_member_leaves_a_frozen_validator_at_the_cutoff_with_one_call_that_its_next_vote_uses_too()
 {
    let (mesh, submitter) = frozen_after_a_receipt(&[0]).await;
    let waits = join_all([&[CLAIM]; 3].map(|it| submitter.outcomes(it)));
    let calls_in_the_last_call = async {
        let at_ms = mesh.client.genesis().cutoff_ms(NOW) - 100;
        sleep(Duration::from_millis(at_ms.saturating_sub(unix_ms()))).await;
        mesh.calls()
    };
    let (fates, early_calls) = tokio::join!(waits, calls_in_the_last_call);
    assert!(fates.into_iter().all(|it| it.unwrap() == [Fate::Backed]));
    assert_eq!(early_calls, [0]);
    assert_eq!(mesh.client.current_epoch(), NOW.next());
    assert!(submit(&mesh, &submitter).await);
    assert_eq!(mesh.calls().len(), 2);
}

#[tokio::test]
async fn a_member_makes_three_calls_at_most_and_keeps_a_validator_that_answers_first() {
    let calls = async |frozen_for: u64| {
        let (mesh, submitter) = frozen_after_a_receipt(&Vec::from_iter(0..10)).await;
        let watch = async {
            until_after_the_cutoff(&mesh, frozen_for).await;
            mesh.freeze(&Vec::from_iter(1..10));
            until_after_the_cutoff(&mesh, 7).await;
            assert!(submit(&mesh, &submitter).await);
        };
        tokio::select! {
            _ = submitter.outcomes(&[CLAIM]) => panic!("nobody has given it"),
            () = watch => {}
        }
        assert_eq!(servers_asked(&mesh), [0].into());
        mesh.calls().len() - 1
    };
    let (brief, long) = tokio::join!(calls(0), calls(6));
    assert!(brief <= 1 && long == 3, "{brief} {long}");
}

/// A member gets a receipt from validator 0 and never votes again. That one freezes, and so do the first
/// that the member calls, f in all. It gives the epoch in which the outcome came, if that took under two.
async fn outcome_among_the_frozen(size: u8, freezes_at_the_cutoff: bool) -> Option<Epoch> {
    let mesh = mesh(crowded(size, 12_000), |it| {
        (it.server == 0).then_some(Reply::Hang)
    });
    let (submitter, faults) = (mesh.submitter(), usize::from(size - 1) / 3);
    assert!(submit(&mesh, &submitter).await);
    let freeze = async {
        if freezes_at_the_cutoff {
            until_after_the_cutoff(&mesh, 0).await;
        }
        mesh.freeze(&Vec::from_iter(0..size.into()));
        let mut frozen = BTreeSet::new();
        while frozen.len() < faults {
            sleep(Duration::from_millis(20)).await;
            frozen.clear();
            for called in mesh.calls() {
                if frozen.len() < faults {
                    frozen.insert(called);
                }
            }
        }
        mesh.freeze(&Vec::from_iter(frozen));
        std::future::pending().await
    };
    tokio::select! {
        fates = submitter.outcomes(&[CLAIM]) => assert_eq!(fates.unwrap(), [Fate::Backed]),
        () = freeze => {}
        () = until_after_the_cutoff(&mesh, 24) => return None,
    }
    // One more may be its usual turn.
    let others = mesh.calls().into_iter().filter(|it| *it != 0);
    assert!(others.count() <= faults + 1, "{:?}", mesh.calls());
    Some(mesh.client.current_epoch())
}

#[tokio::test]
async fn a_member_whose_first_eight_choices_are_frozen_gets_its_outcome_without_another_vote() {
    let came_in = outcome_among_the_frozen(25, false).await;
    assert_eq!(came_in, Some(NOW.next()));
}

#[tokio::test]
async fn a_member_whose_validator_freezes_after_the_ping_spends_no_turns_on_the_frozen() {
    assert!(outcome_among_the_frozen(10, true).await.is_some());
}
