//! Times the scores of 1 key and of 2,000, over made-up batches of the rated size. Stand-ins for 25
//! validators serve them from memory, which takes 4 GB for a day.
//!
//! `score_speed EPOCHS DELAY_MS HUNG [COMMAND...]`: every reply is delayed, and so many validators
//! hang. Each command is timed too, by `sh` in a folder with `mesh.json` and the keys' `public.txt`.

#[path = "../tests/many_keys/history.rs"]
mod history;
#[expect(dead_code, reason = "this needs only one kind of server")]
#[path = "../tests/hostile/mesh.rs"]
mod mesh;

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use futures_util::{StreamExt, stream};
use mesh::{Mesh, Reply};
use tidemark_types::{Entry, Epoch, Listing, files};

const SUBMITTERS: u32 = 40_000;
const PROJECTS: u32 = 2_000;

/// Each submitter votes for three projects, and one in 40 is outvoted.
fn entries(epoch: u64) -> Vec<Entry> {
    let entry = |index: u32| {
        let (project, turn) = (index / 60, index % 60);
        let submitter = turn / 3 * PROJECTS + (project + turn % 3 * 667) % PROJECTS;
        let hash = u8::from((u64::from(submitter / 7) + epoch).is_multiple_of(40));
        history::entry(submitter, project + 1, epoch, hash, Listing::Counted)
    };
    (0..3 * SUBMITTERS).map(entry).collect()
}

#[tokio::main]
async fn main() {
    let mut arguments = std::env::args().skip(1);
    let mut number = || arguments.next().and_then(|it| it.parse::<u64>().ok());
    let [epochs, delay_ms, hung] = [(); 3].map(|()| number().expect("give three numbers"));
    let network = Arc::new(history::network(25, SUBMITTERS, epochs));
    let make = |epoch| {
        let network = network.clone();
        tokio::spawn(async move { history::batch(&network, epoch, entries(epoch)).to_bytes() })
    };
    let batches = stream::iter(0..epochs + 5).map(make).buffered(8);
    let batches: Vec<_> = batches.map(Result::unwrap).collect().await;
    println!("{} bytes a batch", batches[0].len());
    let mesh = Mesh::start(
        Arc::into_inner(network).unwrap(),
        &[],
        move |_, asked| match (asked.server as u64) < hung {
            true => Reply::Hang,
            false => Reply::After(delay_ms, history::serve(&batches, asked).into()),
        },
    );

    let charter = mesh.client.genesis().charter();
    let keys = Vec::from_iter(charter.submitters.iter().step_by(20).copied());
    for (count, epochs) in [(1, 1), (keys.len(), epochs)] {
        let (start, range) = (Instant::now(), Epoch(0)..=Epoch(epochs - 1));
        let scores = mesh.client.scores(&keys[..count], range, |_, _| {}).await;
        println!(
            "{:.2?}: Rust, {count} keys, {epochs} epochs",
            start.elapsed()
        );
        for score in scores.unwrap().into_iter().map(Option::unwrap) {
            assert_eq!(
                (score.backed + score.outvoted, score.missed),
                (3 * epochs, 0)
            );
            assert!(score.outvoted.abs_diff(3 * epochs / 40) <= 3);
        }
    }

    let (folder, roster) = (tempfile::tempdir().unwrap(), mesh.client.roster());
    let write = |name, text: String| fs::write(folder.path().join(name), text).unwrap();
    let directory = serde_json::json!({
        "genesis": "genesis.json",
        "validators": Vec::from_iter(roster.validators().map(|it| it.1.url())),
        "anchor": mesh.client.anchor().url(),
    });
    write("mesh.json", directory.to_string());
    write(
        "public.txt",
        keys.iter().map(|it| it.marked() + "\n").collect(),
    );
    files::write_genesis(&folder.path().join("genesis.json"), charter).unwrap();
    for command in arguments {
        let (start, mut shell) = (Instant::now(), Command::new("sh"));
        let status = shell.args(["-c", &command]).current_dir(&folder).status();
        assert!(status.unwrap().success());
        println!("{:.2?}: {command}", start.elapsed());
    }
}
