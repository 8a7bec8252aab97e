//! The registrar's command against real processes, under load, while one loses its disk.

use std::fs;
use std::process::Output;
use std::time::Duration;

use serde_json::Value;
use tidemark_client::{Client, Error, Failure, Submitter, unix_ms};
use tidemark_lab::audit;
use tidemark_lab::load::{self, Plan};
use tidemark_lab::mesh::{Mesh, MeshSetup, Network, Node, SPARE_SUBMITTERS};
use tidemark_lab::record::{self, RunConditions, RunRecord};
use tidemark_lab::workload::{DEFAULT_SEED, Spec, Trace, Workload, registry, submitter_key};
use tidemark_types::api::{Code, RequestCode};
use tidemark_types::files::{read_key, write_key};
use tidemark_types::{
    Amendment, Change, Epoch, Fate, Hash, RefusalCode, Registration, RegistryChange, SecretKey,
    SignedAmendment, SubmitterId, ValidatorId,
};
use tokio::time::sleep;

use crate::harness::{PROGRAM, Scenario, clear_away, fresh_folder};

/// Enough for two amendments.
const NEWCOMERS: u32 = 25_000;
const NEWCOMERS_SEED: u64 = 77;
const PATIENCE: Duration = Duration::from_secs(60);

async fn start(name: &str, epochs: u64) -> (Mesh, Trace) {
    start_with(name, epochs, Vec::new()).await
}

async fn start_with(name: &str, epochs: u64, newcomers: Vec<usize>) -> (Mesh, Trace) {
    let spec = Spec {
        validators: 4,
        epoch_ms: 2_000,
        ..Scenario::calm(name, epochs).spec
    };
    let (folder, trace) = (
        fresh_folder(name),
        Trace::generate(Workload::Quarry, spec, DEFAULT_SEED),
    );
    let start_ms = || Mesh::genesis_ms(&trace.spec, Epoch(1));
    let network = Network::found_for(&folder, &trace, DEFAULT_SEED, start_ms).unwrap();
    let setup = MeshSetup {
        newcomers,
        ..MeshSetup::plain(PROGRAM.into(), folder.join("logs"))
    };
    let mesh = Mesh::start(network, setup).await;
    (mesh.unwrap(), trace)
}

pub async fn run(mesh: &Mesh, line: &str) -> Output {
    let mut command = std::process::Command::new(PROGRAM);
    command
        .args(line.split(' '))
        .current_dir(&mesh.network.folder);
    tokio::task::spawn_blocking(move || command.output().unwrap())
        .await
        .unwrap()
}

/// Has the orders carried out, and gives the epoch from which each amendment is in force.
pub async fn apply(mesh: &Mesh, orders: &str) -> Vec<Epoch> {
    fs::write(mesh.network.folder.join("orders"), orders).unwrap();
    let output = run(mesh, "registry apply orders --key registrar.key --json").await;
    assert!(output.status.success(), "{output:?}");
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    lines
        .filter_map(|line| line.unwrap()["in_force"].as_u64())
        .map(Epoch)
        .collect()
}

pub async fn until_begun(client: &Client, epoch: Epoch) {
    sleep(Duration::from_millis(
        client.genesis().start_ms(epoch).saturating_sub(unix_ms()),
    ))
    .await;
}

/// What becomes of a submission for the epoch in progress.
async fn vote(client: &Client, submitter: &Submitter, project: &str) -> Result<Fate, RefusalCode> {
    until_begun(client, client.current_epoch().next()).await;
    let project = client.project(project).await.unwrap();
    let submission = submitter.sign_another(project, client.current_epoch(), Hash::ZERO);
    match submitter.submit(&[submission]).await.remove(0) {
        Ok(_) => Ok(submitter.outcomes(&[submission.claim]).await.unwrap()[0]),
        Err(Failure::Refused(refusal)) => Err(refusal.code),
        Err(why) => panic!("nobody answered: {why}"),
    }
}

async fn amend_and_vote(mesh: &Mesh, client: &Client) {
    let key = |index| submitter_key(NEWCOMERS_SEED, index);
    let mut orders = String::from("project near restricted\nproject far open\n");
    orders.extend(
        registry(NEWCOMERS_SEED, NEWCOMERS)
            .iter()
            .map(|key| format!("add {} near\n", key.marked())),
    );
    let began = client.current_epoch();
    let in_force = apply(mesh, &orders).await;
    assert!(
        in_force.len() == 2 && in_force[0] <= began.plus(5),
        "{in_force:?} from {began}"
    );
    assert_eq!(apply(mesh, &orders).await, []);

    // This one has to get the registry from its peers, and the mesh will need its acks.
    let (wiped, killed) = (Node::Validator(1), Node::Validator(2));
    mesh.kill(&[wiped]);
    fs::remove_dir_all(mesh.network.disk(wiped)).unwrap();
    mesh.launch(wiped).unwrap();

    until_begun(client, in_force[1]).await;
    let last = client.submitter(key(NEWCOMERS - 1)).await.unwrap();
    let (first, founder) = (
        client.submitter(key(0)).await.unwrap(),
        submitter_key(DEFAULT_SEED, 0),
    );
    let founder = client.submitter(founder).await.unwrap();
    let votes = tokio::join!(
        vote(client, &last, "near"),
        vote(client, &last, "far"),
        vote(client, &last, "project-0"),
        vote(client, &founder, "near"),
    );
    let not_assigned = Err(RefusalCode::NotAssigned);
    assert_eq!(
        votes,
        (
            Ok(Fate::Backed),
            Ok(Fate::Backed),
            not_assigned,
            not_assigned
        )
    );

    let new_key = key(NEWCOMERS).public();
    let in_force = apply(
        mesh,
        &format!(
            "replace {} {}\nrevoke {}\nretire far",
            last.id(),
            new_key.marked(),
            first.id()
        ),
    )
    .await;
    mesh.until_ready(wiped, PATIENCE).await.unwrap();
    mesh.kill(&[killed]);
    until_begun(client, in_force[0]).await;
    let renewed = client.submitter(key(NEWCOMERS)).await.unwrap();
    assert_eq!(renewed.id(), last.id());
    let votes = tokio::join!(
        vote(client, &renewed, "near"),
        vote(client, &renewed, "far"),
        vote(client, &first, "near"),
    );
    assert_eq!(
        votes,
        (
            Ok(Fate::Backed),
            Err(RefusalCode::Retired),
            Err(RefusalCode::Revoked)
        )
    );
    assert_eq!(
        vote(client, &last, "near").await,
        Err(RefusalCode::BadSignature)
    );

    mesh.launch(killed).unwrap();
    mesh.until_ready(killed, PATIENCE).await.unwrap();
    for node in [wiped, killed, Node::Anchor] {
        let result = mesh
            .get(node, "/v1/batches/latest/results/near")
            .await
            .unwrap();
        assert!(result.contains("\"proof\""), "{node}: {result}");
    }
    let shown = run(mesh, &format!("registry show --submitter {new_key}")).await;
    assert!(
        String::from_utf8_lossy(&shown.stdout).contains("assigned to near"),
        "{shown:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_registry_changes_under_load_and_survives_a_restart_and_a_lost_disk() {
    let (mesh, trace) = start("registry", 20).await;
    let (client, kept) = (mesh.client().unwrap(), mesh.network.folder.join("record"));
    let others = (trace.spec.submitters..).take((SPARE_SUBMITTERS + NEWCOMERS) as usize);
    let mut plan = mesh.plan(trace, DEFAULT_SEED, mesh.next_whole_epoch());
    plan.manners.singles = true;
    let load = load::run(
        Plan {
            record: Some(kept.clone()),
            ..plan
        },
        tokio::sync::mpsc::channel(1).0,
    );
    tokio::join!(load, amend_and_vote(&mesh, &client))
        .0
        .unwrap();

    record::collect(&client, &kept).await.unwrap();
    let other_submitters = others.map(SubmitterId).collect();
    RunConditions {
        other_submitters,
        ..Default::default()
    }
    .save(&kept)
    .unwrap();
    let record = RunRecord::open(&[kept]).unwrap();
    assert_eq!(
        (mesh.deaths(), audit::violations(&record)),
        (Vec::new(), Vec::new())
    );
    let figures = audit::figures(&record);
    assert!(
        figures.receipted as f64 >= 0.999 * figures.sent as f64,
        "{:?}",
        figures.refusals
    );
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_bad_amendment_gets_its_own_error_and_changes_nothing() {
    let (mesh, _) = start("bad-amendments", 0).await;
    let (client, registrar) = (
        mesh.client().unwrap(),
        read_key(&mesh.network.registrar_key()).unwrap(),
    );
    let (genesis, stranger) = (client.genesis(), SecretKey::from_seed([7; 32]));
    let revoking = |numbers: std::ops::Range<u32>| {
        let revoked = |number| Registration {
            submitter: SubmitterId(number),
            key: None,
            projects: [].into(),
        };
        let change = RegistryChange {
            projects: Vec::new(),
            submitters: numbers.map(revoked).collect(),
        };
        genesis.draft(Change::Registry(change), Epoch(1000))
    };
    let signed = |amendment: Amendment| amendment.sign(genesis, [&registrar]);
    let answer = async |signed: &SignedAmendment| match client
        .validator(ValidatorId(0))
        .hand_in(signed)
        .await
    {
        Ok(()) => None,
        Err(Error::Problem(problem)) => Some(problem.code),
        Err(error) => panic!("{error}"),
    };
    let (good, rival) = (signed(revoking(0..1)), signed(revoking(1..2)));
    client.follow(client.current_epoch()).next().await.unwrap();

    let bad: [(SignedAmendment, Code); 7] = [
        (
            SignedAmendment {
                amendment: revoking(1..2),
                ..good.clone()
            },
            RefusalCode::BadSignature.into(),
        ),
        (
            revoking(1..2).sign(genesis, [&stranger]),
            RequestCode::Unauthorized.into(),
        ),
        (
            revoking(1..2).sign(genesis, []),
            RequestCode::TooFewSignatures.into(),
        ),
        (
            signed(Amendment {
                expires: Epoch(0),
                ..revoking(1..2)
            }),
            RequestCode::Expired.into(),
        ),
        (
            signed(Amendment {
                number: 2,
                ..revoking(1..2)
            }),
            RequestCode::OutOfOrder.into(),
        ),
        (
            signed(revoking(1_000_000..1_000_001)),
            RequestCode::InvalidAmendment.into(),
        ),
        (signed(revoking(0..117_000)), RefusalCode::TooLarge.into()),
    ];
    for (amendment, code) in &bad {
        assert_eq!(answer(amendment).await, Some(*code));
    }

    // With two of four stopped nothing can be applied, so the first stays pending.
    let stopped = [Node::Validator(2), Node::Validator(3)];
    mesh.kill(&stopped);
    assert_eq!((answer(&good).await, answer(&good).await), (None, None));
    assert_eq!(answer(&rival).await, Some(RequestCode::Conflicting.into()));
    stopped.iter().for_each(|&node| mesh.launch(node).unwrap());

    // It was handed to one validator only, and that is enough.
    let mut batches = client.follow(client.current_epoch());
    let applied = async {
        while batches
            .next()
            .await
            .unwrap()
            .batch
            .header
            .schedule
            .newest()
            .editions
            .registry
            .number
            == 0
        {}
        batches.next().await.unwrap();
    };
    tokio::time::timeout(PATIENCE, applied).await.unwrap();
    assert_eq!(answer(&good).await, Some(RequestCode::Replayed.into()));
    assert_eq!(answer(&rival).await, Some(RequestCode::Stale.into()));
    assert_eq!(
        client.membership().await.unwrap().editions().registry.hash,
        good.amendment.hash()
    );
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_brings_the_registry_back_after_every_disk_is_lost() {
    let (mesh, _) = start("registry-rescue", 0).await;
    let (client, key) = (mesh.client().unwrap(), submitter_key(NEWCOMERS_SEED, 0));
    let in_force = apply(
        &mesh,
        &format!(
            "project near restricted\nadd {} near",
            key.public().marked()
        ),
    )
    .await;
    until_begun(&client, in_force[0].next()).await;

    let validators = Vec::from_iter((0..4).map(Node::Validator));
    mesh.kill(&validators);
    let mut submit = "rescue submit".to_owned();
    for &node in &validators {
        fs::remove_dir_all(mesh.network.disk(node)).unwrap();
        let sign =
            format!("rescue sign {node}.json --accept-the-risk --config {node}/validator.toml");
        let output = run(&mesh, &sign).await;
        assert!(output.status.success(), "{output:?}");
        submit += &format!(" {node}.json");
    }
    let output = run(&mesh, &submit).await;
    assert!(output.status.success(), "{output:?}");
    validators
        .iter()
        .for_each(|&node| mesh.launch(node).unwrap());
    // The epochs that the rescue reopens take no new submissions.
    client
        .follow(client.current_epoch().plus(5))
        .next()
        .await
        .unwrap();
    assert_eq!(
        vote(&client, &client.submitter(key).await.unwrap(), "near").await,
        Ok(Fate::Backed)
    );
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_flood_every_lane_add_little_to_the_batches() {
    const EPOCHS: u32 = 12;
    let (mesh, _) = start("flooding-keys", 0).await;
    let client = mesh.client().unwrap();
    let (genesis, submitter) = (client.genesis(), SubmitterId(0));
    let project = genesis.registry().submitter(submitter).unwrap().projects[0];
    let allowance = genesis.registry().allowance(submitter, genesis.limits());
    let (key, first) = (submitter_key(DEFAULT_SEED, 0), mesh.next_whole_epoch());

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for epoch in (0..EPOCHS).map(|nth| first.plus(nth)) {
        until_begun(&client, epoch).await;
        let flood = |url: &String| {
            let claim = |_| tidemark_types::Claim {
                project,
                epoch,
                submitter,
                hash: Hash(rand::random()),
            };
            let submissions: Vec<_> = (0..64)
                .map(claim)
                .map(|it| it.sign(genesis, &key))
                .collect();
            let body = serde_json::json!({ "submissions": submissions, "sole": true });
            http.post(format!("{url}/v1/submissions"))
                .body(body.to_string())
                .send()
        };
        futures_util::future::join_all(mesh.directory.validators.iter().map(flood)).await;
    }
    let (mut batches, mut entries) = (client.follow(first), 0);
    for _ in 0..=EPOCHS {
        entries += batches.next().await.unwrap().batch.header.entries.count;
    }
    // Without debts it would be four allowances in every epoch, one for each lane.
    assert!(
        (4 * allowance..=2 * EPOCHS * allowance).contains(&entries),
        "{entries} of {allowance}"
    );
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_registry_outlives_its_whole_committee_and_its_registrar() {
    let (mesh, _) = start_with("registry-handover", 0, (4..8).collect()).await;
    let (client, key) = (mesh.client().unwrap(), |index| {
        submitter_key(NEWCOMERS_SEED, index)
    });
    apply(
        &mesh,
        &format!(
            "project near restricted\nadd {} near",
            key(0).public().marked()
        ),
    )
    .await;

    let (nodes, successor) = (Vec::from_iter((0..8).map(Node::Validator)), key(9));
    let registrar = Some(successor.public().into());
    mesh.amend(&nodes[..4], &nodes[4..], |council| {
        council.registrar = registrar
    })
    .await
    .unwrap();
    mesh.kill(&nodes[..4]);
    let dismissed = run(&mesh, "registry apply orders --key registrar.key").await;
    assert!(
        String::from_utf8_lossy(&dismissed.stderr).contains("not the registrar"),
        "{dismissed:?}"
    );

    fs::remove_file(mesh.network.registrar_key()).unwrap();
    write_key(&mesh.network.registrar_key(), &successor).unwrap();
    until_begun(
        &client,
        apply(&mesh, &format!("add {} near", key(1).public().marked())).await[0],
    )
    .await;
    for index in 0..2 {
        // Each of these clients knows only the genesis, and none of its validators is left.
        let client = mesh.client().unwrap();
        let submitter = client.submitter(key(index)).await.unwrap();
        assert_eq!(vote(&client, &submitter, "near").await, Ok(Fate::Backed));
    }
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_amendment_that_is_handed_to_a_leaving_committee_reaches_the_next() {
    let (mesh, _) = start_with("registry-leaving", 0, (4..8).collect()).await;
    let (client, nodes) = (
        mesh.client().unwrap(),
        Vec::from_iter((0..8).map(Node::Validator)),
    );
    let register = async {
        while client.anchor().handovers(0).await.unwrap().is_empty() {
            sleep(Duration::from_millis(50)).await;
        }
        apply(&mesh, "project near open").await
    };
    let (handed_over, in_force) =
        tokio::join!(mesh.amend(&nodes[..4], &nodes[4..], |_| {}), register);
    handed_over.unwrap();
    client.refresh().await;
    let window = client.genesis().limits().window;
    assert!(in_force[0] <= client.eras().newest().first_epoch.plus(window + 1));
    clear_away(mesh);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_loses_its_disk_after_a_handover_gets_the_committees_amendment_back() {
    let (mesh, _) = start("registry-refetch", 0).await;
    mesh.amend(&[], &[], |council| council.limits.bar_epochs += 1)
        .await
        .unwrap();
    let (client, node) = (mesh.client().unwrap(), Node::Validator(0));
    mesh.kill(&[node]);
    mesh.disk(node).wipe().unwrap();
    mesh.launch(node).unwrap();
    mesh.until_ready(node, PATIENCE).await.unwrap();

    let (membership, key) = (
        client.membership().await.unwrap(),
        read_key(&mesh.network.registrar_key()).unwrap(),
    );
    let change = Change::Registry(RegistryChange::default());
    let signed = membership
        .draft(change, client.current_epoch().plus(25))
        .sign(&membership, [&key]);
    client
        .validator(ValidatorId(0))
        .hand_in(&signed)
        .await
        .unwrap();
    clear_away(mesh);
}
