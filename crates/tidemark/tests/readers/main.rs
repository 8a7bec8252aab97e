//! Measures the memory and delay that hostile readers and stalled connections can cause in a real
//! validator and a real anchor log.

mod attacks;
mod history;
#[path = "../disks/invented.rs"]
mod invented;
#[allow(dead_code, reason = "the tests of disks use the rest")]
#[path = "../disks/rig.rs"]
mod rig;

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidemark_client::{Client, Server};
use tidemark_lab::mesh::Node;
use tidemark_lab::workload::submitter_key;
use tidemark_types::{Hash, ProjectId, ValidatorId};
use tokio::time::{Instant, sleep};

use self::rig::{Rig, SEED, until};

const MOST_GROWTH_MB: u64 = 300;
/// How much of that may stay, once the attackers have gone.
const MOST_KEPT_MB: u64 = 50;
/// How long each attack's connections stay open once all have been made.
const HOLD: Duration = Duration::from_millis(1500);
/// The longest that an honest client may wait. It is usually some tens of milliseconds.
const LONGEST_WAIT_MS: u64 = 3000;

/// The longest waits for a receipt and for an old batch, in milliseconds.
type Waits = [AtomicU64; 2];

#[derive(Debug, Default)]
struct Worst {
    growth_mb: u64,
    wait_ms: u64,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_mix_of_readers_and_stalled_connections_costs_300_mb_or_keeps_honest_clients_out() {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let files = rustix::process::Rlimit {
        current: files.maximum,
        ..files
    };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, files).unwrap();
    let enough = files.maximum.is_none_or(|files| files >= 16_000);
    assert!(
        enough,
        "this test needs a hard limit of 16,000 open files (ulimit -Hn)"
    );

    let rig = Rig::start().await;
    history::invent(&rig).await;
    rig.save().await;
    let targets = [
        (Node::Validator(0), &rig.server(0)),
        (Node::Anchor, rig.client.anchor()),
    ];
    for (node, server) in targets {
        let process = Process(rig.mesh.process_id(node).unwrap());
        let before = process.megabytes("VmRSS");
        let waits = Arc::<Waits>::default();
        let honest = tokio::spawn(use_honestly(
            rig.client.clone(),
            server.clone(),
            waits.clone(),
        ));
        let worst = attack(server, &process, before, &waits).await;
        honest.abort();
        assert!(
            honest.await.is_err_and(|end| end.is_cancelled()),
            "an honest client was refused"
        );
        assert!(
            worst.growth_mb <= MOST_GROWTH_MB && worst.wait_ms < LONGEST_WAIT_MS,
            "{node}: {worst:?}"
        );

        let (start, kept) = (Instant::now(), || {
            process.megabytes("VmRSS").saturating_sub(before)
        });
        until("the memory to come back", async || {
            (kept() <= MOST_KEPT_MB).then_some(())
        })
        .await;
        println!(
            "{node}: {} MB were left after {:?}",
            kept(),
            start.elapsed()
        );
    }
}

/// Each attack alone, and then all together, with no pause in which memory could come back.
async fn attack(server: &Server, process: &Process, before: u64, waits: &Waits) -> Worst {
    let address: SocketAddr = server.url().trim_start_matches("http://").parse().unwrap();
    let mut worst = Worst::default();
    let mut report = |name: &str| {
        let growth = process.take_peak().saturating_sub(before);
        let [receipt, read] = waits.each_ref().map(|wait| wait.swap(0, Ordering::Relaxed));
        println!("{growth:4} MB more, receipts in {receipt:4} ms, reads in {read:4} ms: {name}");
        worst.growth_mb = worst.growth_mb.max(growth);
        worst.wait_ms = worst.wait_ms.max(receipt).max(read);
    };
    let attacks = attacks::all();
    for attack in &attacks {
        let sockets = attack.launch(address, attack.connections).await;
        assert!(
            sockets.len() > attack.connections * 9 / 10,
            "{} did not connect",
            attack.name
        );
        sleep(HOLD).await;
        report(attack.name);
    }
    let together = attacks
        .iter()
        .map(|attack| attack.launch(address, attack.connections / 5));
    let _sockets = futures_util::future::join_all(together).await;
    sleep(2 * HOLD).await;
    report("all of them together");
    worst
}

/// Submits to validator 0 and reads old batches from `server` for ever, with no failover.
async fn use_honestly(client: Client, server: Server, waits: Arc<Waits>) {
    let submitter = client.submitter(submitter_key(SEED, 0)).await.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let submit = format!(
        "{}/v1/submission?sole=true",
        client.validator(ValidatorId(0)).url()
    );
    loop {
        let submission =
            submitter.sign_another(ProjectId(0), client.current_epoch(), Hash(rand::random()));
        let requests = [
            http.post(&submit)
                .body(serde_json::to_vec(&submission).unwrap()),
            http.get(format!(
                "{}/v1/batches/{}",
                server.url(),
                rand::random_range(0..history::OLD_BATCHES)
            )),
        ];
        for (request, longest) in requests.into_iter().zip(&*waits) {
            let start = Instant::now();
            let response = request.send().await.unwrap();
            let (status, body) = (response.status(), response.text().await.unwrap());
            assert!(status.is_success(), "after {:?}: {body}", start.elapsed());
            longest.fetch_max(start.elapsed().as_millis() as u64, Ordering::Relaxed);
        }
        sleep(Duration::from_millis(50)).await;
    }
}

struct Process(u32);

impl Process {
    fn megabytes(&self, field: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0)).unwrap();
        let line = status.lines().find(|line| line.starts_with(field)).unwrap();
        line.split_whitespace()
            .nth(1)
            .unwrap()
            .parse::<u64>()
            .unwrap()
            * 1024
            / 1_000_000
    }

    /// The most that it has held since this was last called.
    fn take_peak(&self) -> u64 {
        let peak = self.megabytes("VmHWM");
        // This resets the peak. Where it is not allowed, each figure is the peak so far.
        let _ = fs::write(format!("/proc/{}/clear_refs", self.0), "5");
        peak
    }
}
