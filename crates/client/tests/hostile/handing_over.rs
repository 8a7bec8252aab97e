//! Votes that are sent while one committee hands over to another of a different size.

use tidemark_client::{Client, EraRoster};
use tidemark_types::*;

use crate::mesh::{Mesh, NOW, Network, Reply, submitter_key};

/// The index of the validator that a submitter with no preference would ask first.
fn home(client: &Client, roster: &EraRoster) -> usize {
    let submitter = client.numbered_submitter(SubmitterId(0), submitter_key());
    submitter.home_in(roster).index()
}

#[tokio::test]
async fn a_receipt_from_the_old_committee_names_nobody_in_a_smaller_one() {
    let (old, mut told) = (Network::new(7, 300_000), Network::new(7, 0));
    told.genesis = old.genesis.clone();
    told.hand_over_to(&Network::new(4, 0), Epoch(1), NOW);
    let last = NOW.minus(1);
    let mesh = Mesh::start(old, &[], move |network, asked| match asked.server {
        6 => {
            let receipts = network.receipts(&asked.submit.submissions, last);
            Reply::answers(receipts.into_iter().map(Ok))
        }
        _ => Reply::Body(502, String::new()),
    });
    let (client, submitter) = (&mesh.client, mesh.submitter().preferring(ValidatorId(6)));
    let vote = [submitter.sign(ProjectId(0), last, Hash::ZERO).unwrap()];
    let meanwhile = async {
        client.learn(told.genesis);
        home(client, &client.roster())
    };
    let (answers, _) = tokio::join!(biased; submitter.submit(&vote), meanwhile);
    assert!(answers[0].is_ok());
    assert!(home(client, &client.roster()) < 4);
}

#[tokio::test]
async fn a_choice_in_a_larger_committee_names_nobody_in_the_old_one() {
    let mut network = Network::new(4, 300_000);
    network.hand_over_to(&Network::new(25, 0), Epoch(1), NOW);
    let mesh = Mesh::start(network, &[], |_, _| Reply::Hang);
    for client in (0..20).map(|_| mesh.client.reopened()) {
        home(&client, &client.roster());
        assert!(home(&client, &client.founders()) < 4);
    }
}

/// By our clock the new committee has just taken over, but that clock may be a little fast.
#[tokio::test]
async fn a_vote_at_the_last_cutoff_goes_first_to_the_committee_that_can_count_it() {
    let mut next = Network::new(11, 0);
    let mut old = Network::new(4, 600_000);
    next.dismiss(&old);
    old.hand_over_to(&next, Epoch(1), NOW);
    let last = NOW.minus(1);
    let mesh = Mesh::start(old, &[], move |network, asked| {
        let receipts = network.receipts(&asked.submit.submissions, last);
        Reply::answers(receipts.into_iter().map(Ok))
    });
    let submitter = mesh.submitter();
    let vote = [submitter.sign(ProjectId(0), last, Hash::ZERO).unwrap()];
    let answers = submitter.submit(&vote).await;
    assert_eq!(answers[0].as_ref().map(Receipt::deadline), Ok(last));
}
