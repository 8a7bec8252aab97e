//! Votes that wait for their epoch. `tests/known/clients-vote-alike.py` plays more cases, in every language.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidemark_client::{Ballot, Named, SignError, VoteError, unix_ms};
use tidemark_types::api::{BatchReply, Problem};
use tidemark_types::*;

use crate::mesh::{Mesh, NOW, Network, Reply, submitter_key};

#[tokio::test]
async fn each_epoch_of_one_call_is_held_for_its_own_time() {
    let mut network = Network::new(4, 0);
    let mut charter = network.genesis.charter().clone();
    (
        charter.start_ms,
        charter.epoch_ms,
        charter.limits.compute_ms,
    ) = (unix_ms(), 1000, 3000);
    network.genesis = Genesis::new(charter).unwrap().into();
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
