//! Look-ups that validators sign, for a client that began with a URL. No server here gives amendments.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tempfile::tempdir;
use tidemark_client::{Client, Directory, Error, Fleet, Vote};
use tidemark_types::api::{Addresses, BatchReply, NumbersRequest, RegistryReply};
use tidemark_types::*;

use crate::fleet::honest;
use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply, submitter_key};

const ADDED: u32 = 40;

fn key(number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(&number.to_le_bytes()).0)
}

/// Submitters 1 to 40 have their `key`, and this project is called `eth`. The true one is 7.
fn registry(network: &Network, eth: u32) -> Membership {
    let submitter = |number| Registration {
        submitter: SubmitterId(number),
        key: Some(key(number).public()),
        projects: [].into(),
    };
    let change = RegistryChange {
        projects: vec![Project {
            project: ProjectId(eth),
            name: Some("eth".into()),
            access: Access::Open,
        }],
        submitters: (1..=ADDED).map(submitter).collect(),
    };
    let amendment = network.genesis.draft(Change::Registry(change), NOW);
    network.genesis.apply(&amendment).unwrap()
}

fn says(network: &Network, request: &NumbersRequest, eth: u32, key: &SecretKey) -> Reply {
    Reply::Binary(encode(&request.answer(
        &registry(network, eth),
        &network.genesis,
        key,
    )))
}

fn truth(network: &Network, server: usize, request: NumbersRequest) -> Reply {
    says(network, &request, 7, &network.keys[server])
}

/// A client of a mesh whose latest header shows the validators in office until `last_open`.
async fn connected(
    last_open: Epoch,
    witness: fn(&Network, usize, NumbersRequest) -> Reply,
) -> (Mesh, Client) {
    let urls = Arc::new(OnceLock::<Addresses>::new());
    let published = urls.clone();
    let script = move |network: &Network, asked: &Asked| {
        let mut header = network.chain(&[&[]])[0].header().clone();
        let newest = &mut header.schedule.open[2];
        (header.epoch, newest.epoch) = (last_open.minus(1), last_open);
        newest.editions.registry.number = 1;
        match asked.route.split(['/', '?']).next().unwrap() {
            "genesis" => Reply::json(network.genesis.charter()),
            "directory" => Reply::json(published.get().unwrap()),
            "handovers" => Reply::Body(200, "[]".into()),
            "registry" => Reply::json(&RegistryReply {
                editions: newest.editions,
                in_force: NOW,
                projects: 1000,
                submitters: 1_000_000,
                registrar: None,
            }),
            "batches" => Reply::json(&BatchReply::new(network.sign(header), None)),
            "numbers" => witness(network, asked.server, decode(&asked.body).unwrap()),
            "submissions" => honest(network, asked),
            _ => Reply::Body(404, String::new()),
        }
    };
    let mesh = Mesh::start(Network::new(4, 300_000), &[], script);
    let founders = mesh.client.founders();
    let urls = urls.get_or_init(|| Addresses {
        validators: founders.validators().map(|it| it.1.url().into()).collect(),
        anchor: mesh.client.anchor().url().into(),
    });
    let client = Client::connect(&urls.validators[0], mesh.client.genesis().hash()).await;
    (mesh, client.unwrap())
}

/// A client does not wait long to learn the registry's size, so the clock stands still.
#[tokio::test(start_paused = true)]
async fn keys_and_names_are_found_in_a_large_registry_without_its_amendments() {
    // While blocking work is under way, a paused clock does not skip ahead by itself.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    let (mesh, client) = connected(NOW, truth).await;
    for number in 1..=ADDED {
        assert_eq!(client.submitter(key(number)).await.unwrap().id().0, number);
    }
    assert_eq!(client.project("eth").await.unwrap(), ProjectId(7));
    let unknown = client.submitter_number(&key(99).public()).await;
    assert!(matches!(unknown, Err(Error::Unregistered(_))));
    assert!(
        !mesh
            .log()
            .iter()
            .any(|it| it.route.starts_with("amendments"))
    );
}

#[tokio::test]
async fn a_fleet_finds_all_its_numbers_at_once() {
    let ((_mesh, client), folder) = (connected(NOW, truth).await, tempdir().unwrap());
    let (keys, store) = (
        Vec::from_iter((1..=ADDED + 1).map(key)),
        folder.path().join("votes"),
    );
    let vote = |key: &SecretKey| Vote {
        key: key.public(),
        project: "eth".into(),
        hash: Hash([1; 32]),
    };
    let votes = Vec::from_iter(keys.iter().map(vote));
    let (fleet, _) = Fleet::open(&client, &store, keys).await.unwrap();
    let ended = fleet.vote_in(NOW, &votes).await.unwrap().all().await;
    assert_eq!(
        ended.iter().filter(|it| it.receipt.is_ok()).count(),
        ADDED as usize
    );
    for voted in ended {
        match voted.receipt.map(|it| *it.claim()) {
            Ok(claim) => assert_eq!(
                (key(claim.submitter.0).public(), claim.project.0),
                (voted.vote.key, 7)
            ),
            Err(why) => assert!(why.to_string().contains("is not in the registry")),
        }
    }
}

#[tokio::test]
async fn one_liar_changes_no_number() {
    let (_mesh, client) = connected(NOW, |network, server, request| match server {
        0 => says(network, &request, 8, &network.keys[0]),
        _ => truth(network, server, request),
    })
    .await;
    assert_eq!(client.project("eth").await.unwrap(), ProjectId(7));
}

#[tokio::test]
async fn a_liar_behind_every_url_can_neither_give_a_number_nor_deny_one() {
    let lies: [fn(&Network, usize, NumbersRequest) -> Reply; 6] = [
        // It signs for all, with its own key and then with strangers'.
        |network, _, request| says(network, &request, 8, &network.keys[0]),
        |network, server, request| says(network, &request, 8, &key(server as u32)),
        // It passes on honest answers to another question, and to an earlier one.
        |network, server, mut request| {
            request.projects = vec!["8".into()];
            truth(network, server, request)
        },
        |network, server, mut request| {
            request.nonce = Hash::ZERO;
            says(network, &request, 8, &network.keys[server])
        },
        // It changes honest answers.
        |network, server, request| {
            let mut reply = request.answer(
                &registry(network, 7),
                &network.genesis,
                &network.keys[server],
            );
            reply.numbers = vec![Some(8)];
            Reply::Binary(encode(&reply))
        },
        // It passes on the denials of validators that lack the last batch.
        |network, server, request| {
            let (genesis, key) = (&network.genesis, &network.keys[server]);
            Reply::Binary(encode(&request.answer(genesis, genesis, key)))
        },
    ];
    for (place, lie) in lies.into_iter().enumerate() {
        let found = connected(NOW, lie).await.1.project("eth").await;
        assert!(found.is_err_and(|it| !it.is_for_good()), "{place}");
    }
}

#[tokio::test]
async fn validators_that_no_header_shows_in_office_are_not_believed() {
    let (_mesh, client) = connected(NOW.minus(1), truth).await;
    client.project("eth").await.unwrap_err();
}

#[test]
fn an_answer_from_the_other_side_of_a_rescue_does_not_count() {
    let network = Network::new(4, 300_000);
    let (_, rescued) = network.rescued(network.chain(&[&[]])[0].header().clone());
    let request = NumbersRequest {
        nonce: Hash::ZERO,
        keys: Vec::new(),
        projects: vec!["eth".into()],
    };
    let reply = request.answer(&registry(&network, 7), &network.genesis, &network.keys[0]);
    assert!(request.is_answered_by(&reply, &network.genesis));
    assert!(!request.is_answered_by(&reply, &rescued.genesis));
}

// Open bug: journal/bugs/clients/first-start-on-a-slow-link.md
#[tokio::test]
#[should_panic(expected = "it waited for the whole genesis")]
async fn a_first_start_from_a_url_does_not_wait_for_the_whole_genesis() {
    let (mesh, _) = connected(NOW, truth).await;
    let has_waited = mesh.log().iter().any(|it| it.route == "genesis");
    assert!(!has_waited, "it waited for the whole genesis");
}

/// The clock moves by a second at most, so no wait for the leavers would ever end.
#[tokio::test(start_paused = true)]
async fn a_look_up_stops_waiting_for_the_leavers_once_a_server_tells_of_their_handover() {
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    for (teller, is_fleet) in [(3, true), (ANCHOR, true), (ANCHOR, false)] {
        look_up_among_leavers(teller, is_fleet).await;
    }
}

async fn look_up_among_leavers(teller: usize, is_fleet: bool) {
    let mut network = Network::new(4, 300_000);
    let founding = network.genesis.clone();
    network.hand_over_to(&Network::new(7, 0), Epoch(1), Epoch(4));
    let mesh = Mesh::start(network, &[], move |network, asked| {
        match asked.server == teller {
            true => Reply::InEra(1, Reply::json(&[&network.genesis.newest().handover]).into()),
            false => Reply::Hang,
        }
    });
    let founders = mesh.client.founders();
    let directory = Directory {
        genesis: "unused".into(),
        validators: founders.validators().map(|it| it.1.url().into()).collect(),
        anchor: mesh.client.anchor().url().into(),
        newcomers: Default::default(),
    };
    let client = Client::new(founding, &directory, Default::default()).unwrap();
    let folder = tempdir().unwrap();
    let opening = Fleet::open(&client, &folder.path().join("votes"), [submitter_key()]).await;
    let (fleet, _) = opening.unwrap();
    let vote = Vote {
        project: "eth".into(),
        ..crate::fleet::vote(0, 1)
    };
    match is_fleet {
        true => _ = fleet.vote_in(NOW, &[vote]).await.unwrap(),
        false => {
            let client = client.clone();
            tokio::spawn(async move { client.project("eth").await });
        }
    }
    let is_question = |it: &&Asked| it.server == teller && it.route.starts_with("batches");
    let until = async |holds: &dyn Fn(&[Asked]) -> bool| {
        let began = Instant::now();
        while !holds(&mesh.log()) {
            assert!(began.elapsed() < Duration::from_mins(2), "it still waits");
            let moment = || std::thread::sleep(Duration::from_millis(10));
            tokio::task::spawn_blocking(moment).await.unwrap();
        }
    };
    until(&|log| !log.is_empty()).await;
    if teller == ANCHOR {
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    // It goes on by asking for a header. A single look-up has begun with that too.
    until(&|log| log.iter().filter(is_question).count() > usize::from(!is_fleet)).await;
    assert_eq!(client.roster().committee().size(), 7);
}

#[tokio::test(start_paused = true)]
async fn a_new_client_asks_for_news_if_no_validator_tells_a_fate_promptly() {
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    let mesh = Mesh::start(Network::new(4, 300_000), &[], |_, _| Reply::Hang);
    let client = mesh.client.clone();
    tokio::spawn(async move { client.fate(&crate::fates::OLD).await });
    for _ in 0..9 {
        tokio::time::advance(Duration::from_millis(100)).await;
        let moment = || std::thread::sleep(Duration::from_millis(200));
        tokio::task::spawn_blocking(moment).await.unwrap();
    }
    let has_asked = mesh.log().iter().any(|it| it.server == ANCHOR);
    assert!(has_asked, "it has not asked the anchor log");
}
