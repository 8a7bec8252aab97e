//! Runs hostile clients beside an honest load, and measures the harm to the honest clients.

mod attacks;
mod newcomers;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use std::{fmt, fs};

use futures_util::future::join_all;
use tidemark_client::unix_ms;
use tidemark_lab::audit;
use tidemark_lab::load::{self, Plan};
use tidemark_lab::mesh::{Mesh, MeshSetup, Network, Node, SPARE_SUBMITTERS};
use tidemark_lab::record::{self, RunConditions, RunRecord, SendOutcome};
use tidemark_lab::workload::{DEFAULT_SEED, Spec, Trace, Workload};
use tidemark_types::{Epoch, SubmitterId, ValidatorId};
use tokio::runtime::Builder;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use self::attacks::{Answers, Attack, MANY_CONNECTIONS, Target};
use crate::harness::{PROGRAM, Scenario, clear_away, fresh_folder};

const VALIDATORS: usize = 4;

/// One attack, on the first so many validators, for so many epochs.
#[derive(Clone, Copy)]
struct Round {
    attack: Attack,
    targets: usize,
    epochs: u64,
}

/// What a round cost the honest clients, and the first validator or its gateway in memory. Half of them
/// ask it first.
struct Cost {
    attack: Attack,
    load: Waits,
    /// Newcomers at the attackers' address, and at another.
    newcomers: [Waits; 2],
    lag_ms: i64,
    rss_mb: u64,
    answers: BTreeMap<String, u64>,
}

struct Waits {
    receipted: f64,
    p50_ms: u32,
    p99_ms: u32,
}

#[tokio::test]
async fn hostile_clients_get_clear_errors_and_cost_honest_ones_little() {
    use Attack::*;
    // A validator's limit on wasted work assumes that it has the machine to itself, so only as many
    // are flooded as this machine has cores for.
    let flooded = (std::thread::available_parallelism().unwrap().get() / 2).clamp(1, VALIDATORS);
    let plan = [
        (Malformed, 1, 1, "malformed"),
        (SparseForgeries, VALIDATORS, 1, "bad_signature"),
        (DenseForgeries, flooded, 1, "bad_signature"),
        (FreshForgers, 1, 1, "bad_signature"),
        (FloodingKey, 1, 1, "over_quota"),
        (Replays, 1, 1, "accepted"),
        (Huge, 1, 1, "too_large"),
        (Strangers, 1, 1, "closed"),
        (Idle, 1, 2, "connected"),
        (Slow, 1, 2, "connected"),
    ];
    assert_withstood("hostile", 0, &plan).await;
}

#[tokio::test]
async fn at_a_gateway_too_hostile_clients_get_clear_errors_and_cost_honest_ones_little() {
    use Attack::*;
    let plan = [
        (Malformed, 1, 1, "malformed"),
        (DenseForgeries, 1, 1, "bad_signature"),
        (FloodingKey, 1, 1, "over_quota"),
        (Replays, 1, 1, "accepted"),
        (Huge, 1, 1, "too_large"),
        (Slow, 1, 2, "connected"),
    ];
    assert_withstood("hostile-at-gateways", 1, &plan).await;
}

/// Plays each attack on so many validators for so many epochs, and expects its attackers to get that answer.
/// With `gateways`, the attackers and the honest clients all go through those.
async fn assert_withstood(name: &str, gateways: usize, plan: &[(Attack, usize, u64, &str)]) {
    use Attack::*;
    const EPOCH_MS: u64 = 3_000;
    let round = |&(attack, targets, epochs, _)| Round {
        attack,
        targets,
        epochs,
    };
    let rounds = Vec::from_iter(plan.iter().map(round));
    let spec = Spec {
        epoch_ms: EPOCH_MS,
        ..Scenario::calm(name, 0).spec
    };
    let costs = besiege(PROGRAM, spec, gateways, &rounds).await;
    costs.iter().for_each(|cost| eprintln!("{cost}"));

    for (cost, &(attack, targets, _, expected)) in costs.iter().zip(plan) {
        let count = |answer| cost.answers.get(answer).copied().unwrap_or(0);
        assert!(count(expected) > 0, "{cost}");
        // A client turns to another validator after 700 ms, which would hide the harm.
        assert!(
            cost.load.receipted == 1.0 && cost.load.p50_ms < 500,
            "{cost}"
        );
        assert!(
            cost.lag_ms < EPOCH_MS as i64 && cost.rss_mb < 1024,
            "{cost}"
        );
        match attack {
            DenseForgeries | FreshForgers | FloodingKey | Replays => {
                // The limits in `docs/api.md`, with a second for the attack's end.
                let ration = 4096 + 5000 * (EPOCH_MS / 1000 + 1);
                let served = count("bad_signature") + count("over_quota") + count("accepted");
                assert!(
                    256 * served <= targets as u64 * ration && count("busy") > 0,
                    "{cost}"
                );
                assert!(
                    cost.newcomers.iter().all(|waits| waits.receipted == 1.0),
                    "{cost}"
                );
            }
            Strangers => assert!(cost.answers.keys().eq(["closed", "connected"]), "{cost}"),
            Idle | Slow => assert!(count("connected") >= MANY_CONNECTIONS as u64, "{cost}"),
            _ => {}
        }
    }
}

/// Prints the table in `journal/hostile-clients.md`. `TIDEMARK` may name another build to attack.
#[tokio::test]
#[ignore = "a measurement, which takes six minutes"]
async fn what_each_attack_costs_at_five_thousand_submissions_a_second() {
    let program = std::env::var("TIDEMARK").unwrap_or(PROGRAM.into());
    for targets in [1, VALIDATORS] {
        let rest = Round {
            attack: Attack::None,
            targets,
            epochs: 1,
        };
        let rounds = Attack::ALL.map(|attack| {
            [
                Round {
                    attack,
                    targets,
                    epochs: 2,
                },
                rest,
            ]
        });
        let spec = Workload::Quarry.spec(VALIDATORS, 0).scaled(1. / 6.);
        let spec = Spec {
            name: "hostile-costs".into(),
            epoch_ms: 4_000,
            ..spec
        };
        for cost in besiege(&program, spec, 0, rounds.as_flattened())
            .await
            .iter()
            .step_by(2)
        {
            println!("at {targets} of {VALIDATORS}, {cost}");
        }
    }
}

/// Plays the rounds in turn beside the load, and fails the test unless the audit passes.
async fn besiege(program: &str, spec: Spec, gateways: usize, rounds: &[Round]) -> Vec<Cost> {
    let epochs = rounds.iter().map(|round| round.epochs).sum();
    let spec = Spec {
        validators: VALIDATORS,
        epochs,
        ..spec
    };
    let folder = fresh_folder(&spec.name);
    let start_ms = || Mesh::genesis_ms(&spec, Epoch(1));
    let network = Network::found(&folder, &spec, DEFAULT_SEED, start_ms).unwrap();
    let logs = folder.join("logs");
    let setup = MeshSetup {
        gateways,
        ..MeshSetup::plain(program.into(), logs)
    };
    let mesh = Mesh::start(network, setup).await.unwrap();

    let (first, kept) = (mesh.next_whole_epoch(), folder.join("record"));
    let other_submitters = (0..SPARE_SUBMITTERS)
        .map(|i| SubmitterId(spec.submitters + i))
        .collect();
    let mut plan = mesh.plan(
        Trace::generate(Workload::Quarry, spec, DEFAULT_SEED),
        DEFAULT_SEED,
        first,
    );
    let (progress, _) = tokio::sync::mpsc::channel(1);
    plan.manners.singles = true;
    let load = load::run(
        Plan {
            record: Some(kept.clone()),
            ..plan
        },
        progress,
    );
    let (loaded, played) = tokio::join!(load, play(&mesh, first, rounds));
    loaded.unwrap();

    record::collect(&mesh.client().unwrap(), &kept)
        .await
        .unwrap();
    RunConditions {
        other_submitters,
        ..Default::default()
    }
    .save(&kept)
    .unwrap();
    let record = RunRecord::open(&[kept]).unwrap();
    assert_eq!(mesh.deaths(), [""; 0]);
    assert_eq!(audit::violations(&record), []);
    let figures = audit::figures(&record);
    assert_eq!((figures.epochs as u64, figures.unsettled), (epochs, 0));
    let costs = join_all(
        played
            .into_iter()
            .map(|played| played.cost(&record, &figures)),
    )
    .await;
    clear_away(mesh);
    costs
}

struct Played {
    attack: Attack,
    epochs: Range<Epoch>,
    rss_mb: u64,
    newcomers: [JoinHandle<Vec<u32>>; 2],
    answers: Answers,
}

async fn play(mesh: &Mesh, mut epoch: Epoch, rounds: &[Round]) -> Vec<Played> {
    let genesis = &mesh.network.genesis;
    let targets: Vec<_> = (0..VALIDATORS).map(|index| target(mesh, index)).collect();
    let mut played = Vec::new();
    // The attackers get their own threads. On the reader's, their work would be measured as lag.
    let hostile = Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()
        .unwrap();
    for &Round {
        attack,
        targets: aim,
        epochs,
    } in rounds
    {
        let (answers, epochs) = (Answers::default(), epoch..Epoch(epoch.0 + epochs));
        let payloads = attack.prepare(genesis, epoch);
        sleep(Duration::from_millis(
            genesis.start_ms(epoch).saturating_sub(unix_ms()),
        ))
        .await;
        let _attackers = {
            let _entered = hostile.enter();
            attack.launch(genesis, payloads, &targets[..aim], &answers)
        };
        let newcomers = [1, 2].map(|host| {
            let (genesis, from) = (genesis.clone(), [127, 0, 0, host].into());
            let (to, until_ms) = (targets[0].api, genesis.start_ms(epochs.end));
            tokio::spawn(async move { newcomers::ask(&genesis, from, to, until_ms).await })
        });
        // It goes on past its last cutoff, so that it meets that epoch's agreement too.
        let mut rss_mb = 0;
        while unix_ms() < genesis.start_ms(epochs.end) + 300 {
            sleep(Duration::from_millis(100)).await;
            rss_mb = rss_mb.max(resident_mb(mesh));
        }
        epoch = epochs.end;
        played.push(Played {
            attack,
            epochs,
            rss_mb,
            newcomers,
            answers,
        });
    }
    hostile.shutdown_background();
    played
}

fn target(mesh: &Mesh, index: usize) -> Target {
    let config = fs::read_to_string(mesh.network.config(Node::Validator(index))).unwrap();
    let config: tidemark_node::Config = toml::from_str(&config).unwrap();
    let gateway = mesh.gateways(Node::Validator(index)).next();
    Target {
        api: gateway.map_or(config.api_listen, |_| {
            crate::gateways::settings(mesh, index).listen
        }),
        peer: config.peer_listen,
        validator: ValidatorId(index as u8),
    }
}

fn resident_mb(mesh: &Mesh) -> u64 {
    let process = match mesh.gateways(Node::Validator(0)).next() {
        Some(gateway) => mesh.gateway_process_id(gateway),
        None => mesh.process_id(Node::Validator(0)),
    };
    let process = process.expect("it runs");
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))
        .expect("it runs");
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024
}

impl Played {
    async fn cost(self, record: &RunRecord, figures: &audit::Figures) -> Cost {
        let during = |at_ms| self.epochs.contains(&record.genesis.epoch_at(at_ms));
        let sends = record
            .sends
            .iter()
            .filter(|sent| !sent.forged && during(sent.at_ms));
        let wait_ms = |outcome| match outcome {
            SendOutcome::Receipt { wait_us, .. } => wait_us / 1000,
            SendOutcome::Refused(_) | SendOutcome::Unanswered => u32::MAX,
        };
        let [near, far] = self.newcomers;
        let lags = figures
            .lag_by_epoch
            .iter()
            .filter(|lag| self.epochs.contains(&lag.epoch));
        Cost {
            attack: self.attack,
            load: Waits::of(sends.map(|sent| wait_ms(sent.outcome)).collect()),
            newcomers: [near.await, far.await].map(|waits| Waits::of(waits.unwrap())),
            lag_ms: lags
                .map(|lag| lag.lag_ms)
                .max()
                .expect("every epoch is anchored"),
            rss_mb: self.rss_mb,
            answers: self.answers.counts(),
        }
    }
}

impl Waits {
    fn of(mut waits: Vec<u32>) -> Self {
        waits.sort_unstable();
        Self {
            receipted: waits.partition_point(|&wait| wait < u32::MAX) as f64 / waits.len() as f64,
            p50_ms: waits[waits.len() / 2],
            p99_ms: waits[waits.len() * 99 / 100],
        }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            receipted,
            p50_ms,
            p99_ms,
        } = self;
        write!(
            f,
            "{receipted:.3} receipted, p50 {p50_ms} ms, p99 {p99_ms} ms"
        )
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            attack,
            load,
            newcomers: [near, far],
            lag_ms,
            rss_mb,
            answers,
        } = self;
        write!(
            f,
            "{attack:?}: {load}; newcomers {near}; from elsewhere {far}; "
        )?;
        write!(
            f,
            "lag {lag_ms} ms, {rss_mb} MB; the attackers got {answers:?}"
        )
    }
}
