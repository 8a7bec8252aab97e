//! Clients that start from the summary of a genesis.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use tidemark_client::{Client, Directory, Error, Options};
use tidemark_types::api::{Addresses, BatchReply, NumbersRequest};
use tidemark_types::*;

use crate::fleet::honest;
use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply, submitter_key};

/// 25 validators. Each `lies` in its own way, or else tells the truth.
fn mesh(lies: fn(&Network, &Asked) -> Option<Reply>) -> (Mesh, Addresses) {
    let urls = Arc::new(OnceLock::<Addresses>::new());
    let published = urls.clone();
    let script = move |network: &Network, asked: &Asked| {
        let (genesis, mut header) = (&network.genesis, network.chain(&[&[]])[0].header().clone());
        (header.epoch, header.schedule.open[2].epoch) = (NOW.minus(1), NOW);
        let truth = || match asked.route.split(['/', '?']).next().unwrap() {
            "genesis" => Reply::json(genesis.charter()),
            "summary" => Reply::json(&*genesis.summary()),
            "directory" => Reply::json(published.get().unwrap()),
            "handovers" => Reply::Body(200, "[]".into()),
            "batches" => Reply::json(&BatchReply::new(network.sign(header), None)),
            "submitters" => Reply::json(genesis.registry().submitter(SubmitterId(0)).unwrap()),
            "numbers" => {
                let request: NumbersRequest = decode(&asked.body).unwrap();
                let key = &network.keys[asked.server];
                Reply::Binary(encode(&request.answer(genesis, genesis, key)))
            }
            "submissions" => honest(network, asked),
            _ => Reply::Body(404, String::new()),
        };
        lies(network, asked).unwrap_or_else(truth)
    };
    let mesh = Mesh::start(Network::new(25, 300_000), &[], script);
    let founders = mesh.client.founders();
    let urls = urls.get_or_init(|| Addresses {
        validators: founders.validators().map(|it| it.1.url().into()).collect(),
        anchor: mesh.client.anchor().url().into(),
    });
    (mesh, urls.clone())
}

/// A client that knows only one URL, and one that has a file with the summary and all the URLs.
async fn clients(mesh: &Mesh, urls: Addresses) -> [Client; 2] {
    let summary = mesh.client.genesis().summary();
    let connected = Client::connect(&urls.validators[24], summary.hash()).await;
    let genesis = Genesis::from_json(&serde_json::to_string(&*summary).unwrap()).unwrap();
    let directory = Directory {
        genesis: "unused".into(),
        validators: urls.validators,
        anchor: urls.anchor,
        newcomers: Default::default(),
    };
    let opened = Client::new(genesis.into(), &directory, Options::default());
    [connected.unwrap(), opened.unwrap()]
}

#[tokio::test]
async fn only_the_genesis_refutes_a_summary_and_f_validators_cannot_confirm_a_forged_one() {
    fn forged(network: &Genesis) -> Summary {
        let mut summary = Summary::clone(&network.summary());
        summary.start_ms -= 1;
        summary.summary_hash = summary.hash();
        summary
    }
    let (mesh, urls) = mesh(|network, asked| {
        (asked.route == "summary" && asked.server < 8)
            .then(|| Reply::json(&forged(&network.genesis)))
    });
    let [_, honest] = clients(&mesh, urls.clone()).await;
    honest.submitter(submitter_key()).await.unwrap();
    assert!(asked_for(&mesh, &["genesis"]).is_empty());

    let directory = Directory {
        genesis: "unused".into(),
        validators: urls.validators,
        anchor: urls.anchor,
        newcomers: Default::default(),
    };
    let genesis = Genesis::from_summary(forged(mesh.client.genesis())).unwrap();
    let misled = Client::new(genesis.into(), &directory, Options::default()).unwrap();
    let refusal = misled.submitter(submitter_key()).await.err();
    assert!(matches!(refusal, Some(Error::ForgedSummary)), "{refusal:?}");
}

#[tokio::test]
async fn validators_that_are_too_busy_to_confirm_a_summary_are_not_asked_for_the_genesis() {
    let (mesh, urls) = mesh(|_, asked| {
        (asked.route == "summary" && asked.server != 24).then(|| Reply::Body(503, String::new()))
    });
    let [_, client] = clients(&mesh, urls).await;
    let error = client.submitter(submitter_key()).await.err().unwrap();
    assert!(!error.is_for_good() && asked_for(&mesh, &["genesis"]).is_empty());
}

/// It has the true summary, and could vote if it fetched the genesis from one of the eight that answer.
// Open bug: journal/light-start.md
#[tokio::test]
#[should_panic(expected = "it cannot start")]
async fn a_client_starts_although_only_f_validators_answer() {
    let (mesh, urls) =
        mesh(|_, asked| (asked.server < 17).then(|| Reply::Body(503, String::new())));
    let [_, client] = clients(&mesh, urls).await;
    let submitter = client.submitter(submitter_key()).await;
    submitter.expect("it cannot start");
}

fn asked_for(mesh: &Mesh, routes: &[&str]) -> Vec<usize> {
    let is_it = |asked: &Asked| routes.iter().any(|it| asked.route.starts_with(it));
    let asked = mesh.log().into_iter().filter(is_it);
    asked.map(|it| it.server).collect()
}

#[tokio::test(start_paused = true)]
async fn a_client_votes_without_the_genesis_and_asks_only_f_plus_one_for_its_number() {
    // While blocking work is under way, a paused clock does not skip ahead by itself.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    let (mesh, urls) = mesh(|_, _| None);
    for (client, total) in clients(&mesh, urls).await.into_iter().zip([9, 18]) {
        assert_eq!(client.genesis().hash(), mesh.client.genesis().hash());
        let submitter = client.submitter(submitter_key()).await.unwrap();
        let signed = submitter.sign(ProjectId(0), NOW, Hash::ZERO).unwrap();
        assert!(submitter.submit(&[signed]).await[0].is_ok());
        assert_eq!(asked_for(&mesh, &["numbers", "submitters"]).len(), total);
        assert_eq!(client.open_connections(), 1);
    }
    assert_eq!(asked_for(&mesh, &["genesis", "amendments"]), [0; 0]);
}

#[tokio::test]
async fn eight_that_hang_or_give_another_number_cannot_mislead_it() {
    let hang = |_: &Network, asked: &Asked| (asked.server < 8).then_some(Reply::Hang);
    let lie = |network: &Network, asked: &Asked| {
        let mut record = network
            .genesis
            .registry()
            .submitter(SubmitterId(0))?
            .clone();
        record.submitter = SubmitterId(1);
        let is_look_up = asked.route.starts_with("submitters") || asked.route == "numbers";
        (asked.server < 8 && is_look_up).then(|| Reply::json(&record))
    };
    for lies in [hang, lie] {
        let (mesh, urls) = mesh(lies);
        for client in clients(&mesh, urls).await {
            let number = client.submitter_number(&submitter_key().public()).await;
            assert_eq!(number.unwrap(), SubmitterId(0));
        }
        assert_eq!(asked_for(&mesh, &["genesis"]), [0; 0]);
    }
}

#[tokio::test]
async fn the_whole_registry_is_fetched_once_when_it_is_needed_and_checked_by_its_hash() {
    let (mesh, urls) = mesh(|network, asked| {
        let mut forged = network.genesis.charter().clone();
        forged.submitters.clear();
        let is_liar = asked.server == ANCHOR || asked.server < 8;
        (asked.route == "genesis" && is_liar).then(|| Reply::json(&forged))
    });
    let [_, client] = clients(&mesh, urls).await;
    for _ in 0..2 {
        let membership = client.membership().await.unwrap();
        let key = membership.registry().key(SubmitterId(0));
        assert_eq!(key, Some(&submitter_key().public()));
    }
    let sources = asked_for(&mesh, &["genesis"]);
    let honest = BTreeSet::from_iter(8..25);
    assert_eq!(sources.iter().filter(|it| honest.contains(it)).count(), 1);
}

#[tokio::test]
async fn a_summary_with_other_contents_is_refused_although_it_names_the_true_genesis() {
    let (mesh, urls) = mesh(|network, asked| {
        let mut forged = Summary::clone(&network.genesis.summary());
        forged.validators.truncate(4);
        forged.summary_hash = forged.hash();
        (asked.route == "summary").then(|| Reply::json(&forged))
    });
    let genesis = mesh.client.genesis();
    let refused = Client::connect(&urls.validators[0], genesis.summary().hash()).await;
    assert!(matches!(refused, Err(Error::OtherNetwork(_))));
    let whole = Client::connect(&urls.validators[0], genesis.hash()).await;
    assert_eq!(whole.unwrap().genesis().committee().size(), 25);

    let light = Genesis::from_summary(Summary::clone(&genesis.summary())).unwrap();
    assert!(light.is_proved_by(genesis.summary().hash()) && !light.is_proved_by(genesis.hash()));
    assert!(genesis.is_proved_by(genesis.summary().hash()) && genesis.is_proved_by(genesis.hash()));
}
