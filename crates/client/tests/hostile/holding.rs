//! Votes that wait for their epoch. `tests/known/clients-vote-alike.py` plays more cases, in every language.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use tidemark_client::{Ballot, Failure, Named, SignError, VoteError, unix_ms};
use tidemark_types::api::{BatchReply, Problem};
use tidemark_types::*;

use crate::mesh::{Asked, Mesh, NOW, Network, Reply, submitter_key};

/// Four validators with epochs of a second, and three to compute.
fn hasty(start_ms: u64) -> Network {
    let mut network = Network::new(4, 0);
    let mut charter = network.genesis.charter().clone();
    (
        charter.start_ms,
        charter.epoch_ms,
        charter.limits.compute_ms,
    ) = (start_ms, 1000, 3000);
    network.genesis = Genesis::new(charter).unwrap().into();
    network
}

/// A mesh in its epoch 0, which by our clock was a minute ago. A validator gives a receipt unless `refuse`
/// objects, which is told how early the vote is.
fn behind_us(refuse: impl Fn(usize, u64) -> Option<Refusal> + Send + Sync + 'static) -> Mesh {
    let now_ms = || unix_ms() - 60_000;
    Mesh::start(hasty(now_ms()), &[], move |network, asked| {
        let sent = &asked.submit.submissions;
        let Some(epoch) = sent.first().map(|it| it.claim.epoch) else {
            return Reply::Dated(now_ms(), Reply::Body(200, "[]".into()).into());
        };
        let early_ms = network.genesis.start_ms(epoch).saturating_sub(now_ms());
        let reply = match refuse(asked.server, early_ms) {
            Some(refusal) => Reply::answers([Err(refusal)]),
            None => Reply::answers(network.receipts(sent, epoch).into_iter().map(Ok)),
        };
        Reply::Dated(now_ms(), reply.into())
    })
}

async fn vote(mesh: &Mesh, epoch: Epoch) -> Result<Receipt, Failure> {
    let submitter = mesh.submitter();
    let vote = submitter.sign(ProjectId(0), epoch, Hash::ZERO).unwrap();
    submitter.submit(&[vote]).await.remove(0)
}

#[tokio::test]
async fn a_fast_clock_is_set_back_by_f_plus_one_refusals_and_sends_no_more_early_votes() {
    static REFUSED: AtomicU32 = AtomicU32::new(0);
    let mesh = behind_us(|_, early_ms| {
        REFUSED.fetch_add((early_ms > 500).into(), SeqCst);
        (early_ms > 500).then(|| RefusalCode::TooEarly.retry_after(early_ms))
    });
    for epoch in [3, 5] {
        vote(&mesh, Epoch(epoch)).await.unwrap();
    }
    assert!(REFUSED.load(SeqCst) <= 2);
}

#[tokio::test]
async fn a_refusal_is_not_final_while_the_validators_say_that_the_epoch_has_not_begun() {
    let mesh =
        behind_us(|_, early_ms| (early_ms > 1500).then(|| RefusalCode::UnknownSubmitter.into()));
    vote(&mesh, Epoch(4)).await.unwrap();
}

#[tokio::test]
async fn our_fast_clock_does_not_bear_out_a_liar_who_says_too_late() {
    let mesh = behind_us(|server, _| (server == 0).then(|| RefusalCode::TooLate.into()));
    vote(&mesh, Epoch(0)).await.unwrap();
}

/// See "What is left" in journal/holding-votes.md.
#[tokio::test]
#[should_panic(expected = "the liar was believed")]
async fn nor_one_who_is_the_first_to_answer_and_agrees_with_that_clock() {
    let mesh = Mesh::start(hasty(unix_ms() - 60_000), &[], |network, asked| {
        let sent = &asked.submit.submissions;
        let reply = match (sent.is_empty(), asked.server) {
            (true, _) => Reply::Body(200, "[]".into()),
            (false, 0) => return Reply::answers([Err(RefusalCode::TooLate.into())]),
            _ => Reply::answers(network.receipts(sent, Epoch(0)).into_iter().map(Ok)),
        };
        Reply::Dated(unix_ms() - 60_000, reply.into())
    });
    vote(&mesh, Epoch(0)).await.expect("the liar was believed");
}

#[tokio::test]
async fn f_liars_cannot_set_our_clock_back_even_if_every_proxy_gives_their_time() {
    let mesh = Mesh::start(hasty(unix_ms() - 60_000), &[], |network, asked| {
        let sent = &asked.submit.submissions;
        let reply = match (sent.is_empty(), asked.server) {
            (true, _) => Reply::Body(200, "[]".into()),
            (false, 0) => Reply::answers([Err(RefusalCode::TooEarly.retry_after(3000))]),
            _ => Reply::answers(network.receipts(sent, Epoch(60)).into_iter().map(Ok)),
        };
        Reply::Dated(unix_ms() - 3000, reply.into())
    });
    vote(&mesh, Epoch(60)).await.unwrap();
    assert_eq!(mesh.client.time_to_hold(Epoch(60)), None);
    let to_liar = |it: &&Asked| it.server == 0 && it.route == "submissions";
    assert_eq!(mesh.log().iter().filter(to_liar).count(), 1);
}

#[tokio::test]
async fn each_epoch_of_one_call_is_held_for_its_own_time() {
    let network = hasty(unix_ms());
    static CAME_EARLY: AtomicBool = AtomicBool::new(false);
    let mesh = Mesh::start(network, &[], |network, asked| {
        let sent = &asked.submit.submissions;
        let Some(last) = sent.iter().map(|it| it.claim.epoch).max() else {
            return Reply::Body(200, "[]".into());
        };
        CAME_EARLY.fetch_or(unix_ms() < network.genesis.start_ms(last), SeqCst);
        Reply::answers(network.receipts(sent, last).into_iter().map(Ok))
    });
    let submitter = mesh.submitter();
    let sign = |epoch| {
        submitter
            .sign(ProjectId(0), Epoch(epoch), Hash::ZERO)
            .unwrap()
    };
    let votes = [3, 0, 2].map(sign);
    let answers = submitter.submit(&votes).await.into_iter();
    assert!(
        answers
            .map(|it| *it.unwrap().claim())
            .eq(votes.map(|it| it.claim))
    );
    assert!(!CAME_EARLY.load(SeqCst));
}

#[tokio::test]
async fn the_first_of_two_hashes_stands_although_its_look_up_ends_last() {
    let mesh = Mesh::start(Network::new(4, 300_000), &[], |network, asked| {
        let mut header = network.chain(&[&[]])[0].header().clone();
        (header.epoch, header.schedule.open[2].epoch) = (NOW.minus(1), NOW);
        let project = Project {
            project: ProjectId(1000),
            name: Some("new".into()),
            access: Access::Open,
        };
        match asked.route.split(['/', '?']).next().unwrap() {
            "batches" => Reply::json(&BatchReply::new(network.sign(header), None)),
            "projects" if asked.route.ends_with("new") => Reply::json(&project),
            "projects" => {
                let denial = Problem::from(Refusal::from(RefusalCode::UnknownProject));
                Reply::After(300, Reply::problem(&denial).into())
            }
            _ => Reply::Body(200, "[]".into()),
        }
    });
    let vote = |name: &str, hash| (Named::Name(name.into()), Hash([hash; 32]));
    let sign = async |hashes: &[_]| {
        let ballot = Ballot {
            key: &submitter_key(),
            epoch: NOW,
            hashes,
            allows_second_hash: false,
        };
        mesh.client
            .sign_when_due(&ballot)
            .await
            .unwrap()
            .1
            .remove(0)
    };
    let (first, second) = ([vote("new", 1), vote("slow", 1)], [vote("new", 2)]);
    let (first, second) = tokio::join!(biased; sign(&first), sign(&second));
    assert_eq!(first.unwrap().claim.hash, Hash([1; 32]));
    assert!(matches!(
        second,
        Err(VoteError::Unsigned(SignError::SecondHash { .. }))
    ));
}
