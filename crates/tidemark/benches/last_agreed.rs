//! Times the search for a project's last agreed hash, behind many epochs in which only the others
//! had results. It runs four validators and an anchor log on a made-up history.
//!
//! ```sh
//! cargo bench --bench last_agreed -- --quiet-epochs 5000
//! ```

#[path = "../tests/disks/invented.rs"]
mod invented;
#[allow(dead_code, reason = "the tests of disks use the rest")]
#[path = "../tests/disks/rig.rs"]
mod rig;

use std::process::Command;
use std::time::Instant;

use clap::Parser;
use tidemark_types::*;

use self::rig::{PROGRAM, Rig, VALIDATORS, assert_succeeds, until};

const PROJECTS: u32 = 2000;

#[derive(Parser)]
struct Args {
    /// How many epochs follow the only one in which project 0 has a hash.
    #[arg(long)]
    quiet_epochs: u64,
    /// How many entries each result has. Quarry's 60 make a batch five times as large.
    #[arg(long, default_value_t = 0)]
    entries: u32,
    /// A shell command to run afterwards beside the network's `mesh.json`, to time another client.
    #[arg(long)]
    then: Vec<String>,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main]
async fn main() {
    let args = Args::parse();
    let rig = Rig::start_with(|charter| {
        charter.projects = PROJECTS;
        charter.start_ms -= (args.quiet_epochs + 1) * u64::from(charter.epoch_ms);
    })
    .await;
    let mut previous = rig.client.genesis().hash();
    let batches = Vec::from_iter((0..=args.quiet_epochs).map(Epoch).map(|epoch| {
        let batch = invented::batch(&rig, epoch, previous, contents(epoch, args.entries));
        previous = batch.header().hash();
        batch.to_bytes()
    }));
    invented::restart_with(&rig, &batches, VALIDATORS.len()).await;
    let anchored = async || rig.client.anchor().latest_header().await.ok()?;
    until("the log to fill", anchored).await;

    time("one validator's API", async || {
        rig.server(0)
            .download("projects/0/agreed", 1 << 20)
            .await
            .unwrap();
    })
    .await;
    time("the Rust client", async || {
        let last = rig
            .client
            .last_agreed(ProjectId(0), 3, Epoch(0))
            .await
            .unwrap();
        assert!(last.confirmed && last.agreed.unwrap().batch.header.epoch == Epoch(0));
    })
    .await;
    time("the command line", async || {
        let mut command = Command::new(PROGRAM);
        command.args(["agreed", "0"]).current_dir(&rig.folder);
        assert_succeeds(command.output().unwrap());
    })
    .await;
    for line in &args.then {
        let status = Command::new("sh")
            .args(["-c", line])
            .current_dir(&rig.folder)
            .status();
        assert!(status.unwrap().success());
    }
}

async fn time(what: &str, ask: impl AsyncFn()) {
    let mut times = Vec::new();
    for _ in 0..51 {
        let start = Instant::now();
        ask().await;
        times.push(start.elapsed());
    }
    let first = times.remove(0);
    times.sort();
    println!(
        "{what}: {first:.1?} at first, then a median of {:.1?}, and at worst {:.1?}",
        times[25], times[49]
    );
}

fn contents(epoch: Epoch, entries: u32) -> invented::Contents {
    let (projects, hash) = (
        (u32::from(epoch.0 > 0)..PROJECTS).map(ProjectId),
        Hash::ZERO,
    );
    let votes = |project| {
        (0..entries).map(SubmitterId).map(move |submitter| Entry {
            claim: Claim {
                project,
                epoch,
                submitter,
                hash,
            },
            listing: Listing::Counted,
        })
    };
    let result = |project| ProjectResult {
        project,
        hash: Some(hash),
        backers: rand::random_range(40..=60),
        submitters: 60,
    };
    invented::Contents {
        entries: projects.clone().flat_map(votes).collect(),
        results: projects.map(result).collect(),
        totals: Totals::default(),
    }
}
