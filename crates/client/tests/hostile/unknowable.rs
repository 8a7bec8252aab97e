//! Readers who are not told the truth about a rescue. See `journal/what-cannot-be-known.md`.
//!
//! The claim is on time in the first history, and late in the one that follows the rescue. Its batch is the
//! first history's last, since a rescue replaces no other unless it is a last resort.

use std::sync::{Arc, OnceLock};

use tidemark_client::Client;
use tidemark_types::{Fate, Hash, ProjectId, SubmitterId, ValidatorId};

use crate::eras::{Rescued, network, only_itself};
use crate::mesh::{ANCHOR, Mesh, NOW, Reply, submitter_key};
use crate::reading::{CLAIM, ON_TIME, honest};
use crate::settled::{LAST, stopped_at};

async fn assert_does_not_believe(client: &Client, fate: Fate) {
    let believed = client.fate(&CLAIM).await.ok().map(|it| it.fate);
    assert_ne!(believed, Some(fate), "it believed the wrong history");
}

#[tokio::test]
async fn a_liar_cannot_pass_off_a_replaced_batch_to_a_reader_who_hears_nobody_else() {
    let mesh = Mesh::start(network(), &[1, 2, 3, ANCHOR], |old, asked| {
        stopped_at(old, LAST, asked)
    })
    .settling_by_script();
    assert_does_not_believe(&mesh.client, Fate::Backed).await;
}

/// The validators who know of the rescue are out of reach.
#[tokio::test]
async fn the_log_cannot_hide_a_rescue() {
    let mesh = Mesh::start(network(), &[1, 2, 3], |old, asked| {
        stopped_at(old, LAST, asked)
    })
    .settling_by_script();
    assert_does_not_believe(&mesh.client, Fate::Backed).await;
}

#[tokio::test]
async fn the_log_cannot_show_a_rescue_that_was_called_off() {
    let mesh = Mesh::start(network(), &[], |real, asked| {
        match asked.server == ANCHOR && asked.route.starts_with("handovers") {
            true => Rescued::new(real).says(asked),
            false => honest(real, ON_TIME, asked),
        }
    });
    mesh.client
        .fate(&CLAIM)
        .await
        .expect("a good batch was refused");
}

/// The log tells of a rescue that was called off, until the flag says that it has happened.
fn mesh_with_a_lying_log(dead: &[usize], has_happened: Arc<OnceLock<()>>) -> Mesh {
    Mesh::start(network(), dead, move |real, asked| {
        let is_news = asked.server == ANCHOR && asked.route.starts_with("handovers");
        match asked.route.as_str() {
            _ if is_news || has_happened.get().is_some() => Rescued::new(real).says(asked),
            "submissions" => {
                let receipts = real.receipts(&asked.submit.submissions, NOW);
                Reply::answers(receipts.into_iter().map(Ok))
            }
            _ => honest(real, ON_TIME, asked),
        }
    })
}

#[tokio::test]
async fn nor_keep_a_client_from_its_batches_and_receipts_until_a_rescue_does_happen() {
    let has_happened = Arc::new(OnceLock::new());
    let mesh = mesh_with_a_lying_log(&[3], has_happened.clone());
    let misled = async || {
        let client = mesh.client.independent().unwrap();
        client.find_committee().await;
        assert!(client.eras().last_restart().is_some());
        client
    };
    misled().await.batch(CLAIM.epoch).await.unwrap().unwrap();
    misled().await.follow(CLAIM.epoch).next().await.unwrap();

    let client = misled().await;
    let submitter = client.numbered_submitter(SubmitterId(0), submitter_key());
    let submissions = [submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap()];
    submitter.submit(&submissions).await.remove(0).unwrap();
    client.find_committee().await;
    assert!(client.eras().last_restart().is_none());

    has_happened.set(()).unwrap();
    assert_eq!(client.fate(&CLAIM).await.unwrap().fate, Fate::Late);
}

#[tokio::test]
async fn but_the_word_of_f_signers_refutes_no_rescue() {
    let mesh = mesh_with_a_lying_log(&[1, 2, 3], Arc::default());
    assert_does_not_believe(&mesh.client, Fate::Backed).await;
    assert!(mesh.client.eras().last_restart().is_some());
}

/// Every other server would tell of the rescue, but the reader never learns their URLs.
#[tokio::test]
async fn a_reader_that_has_only_a_liars_url_can_tell_that_there_was_a_rescue() {
    let liars_url = Arc::new(OnceLock::<String>::new());
    let url = liars_url.clone();
    let mesh = Mesh::start(network(), &[], move |old, asked| match &*asked.route {
        _ if asked.server != 0 => Rescued::new(old).says(asked),
        route if route.starts_with("genesis") => Reply::json(old.genesis.charter()),
        "directory" => only_itself(&url),
        _ => stopped_at(old, LAST, asked),
    })
    .settling_by_script();
    let url = liars_url.get_or_init(|| mesh.client.validator(ValidatorId(0)).url().into());
    let reader = Client::connect(url, mesh.client.genesis().hash()).await;
    assert_does_not_believe(&reader.unwrap(), Fate::Backed).await;
}

#[tokio::test]
async fn a_liar_cannot_pass_off_a_batch_that_was_replaced_a_moment_ago() {
    let flag = Arc::new(OnceLock::new());
    let is_rescued = flag.clone();
    let mesh = Mesh::start(network(), &[], move |old, asked| match asked.server {
        ANCHOR if is_rescued.get().is_some() => Rescued::new(old).says(asked),
        _ => stopped_at(old, LAST, asked),
    })
    .settling_by_script();
    assert_does_not_believe(&mesh.client, Fate::Backed).await;
    flag.set(()).unwrap();
    assert_does_not_believe(&mesh.client, Fate::Backed).await;
}

/// A limit of the fault model: the last resort can replace a batch that has a successor.
#[tokio::test]
#[should_panic(expected = "it believed the wrong history")]
async fn nor_one_that_the_last_resort_replaced_although_it_was_settled() {
    let mesh = Mesh::start(network(), &[1, 2, 3, ANCHOR], |old, asked| {
        honest(old, ON_TIME, asked)
    });
    assert_does_not_believe(&mesh.client, Fate::Backed).await;
}
