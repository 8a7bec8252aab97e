//! `tidemark submit --keys` against real processes, with keys and a project that an amendment adds.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tidemark_lab::mesh::{Mesh, Node};
use tidemark_types::{Epoch, Hash};

use crate::harness::{PROGRAM, Scenario, clear_away};
use crate::registry::{apply, run, until_begun};

const KEYS: usize = 100;

/// Starts the fleet on some input, and returns it with the values that it prints.
fn start(mesh: &Mesh, input: &[u8]) -> (Child, impl Iterator<Item = Value> + use<>) {
    let file = mesh.network.folder.join("votes.txt");
    fs::write(&file, input).unwrap();
    let mut fleet = Command::new(PROGRAM)
        .args("submit --keys fleet --wait --json".split(' '))
        .current_dir(&mesh.network.folder)
        .stdin(File::open(file).unwrap())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(fleet.stdout.take().unwrap()).lines();
    (fleet, lines.map(|it| it.unwrap().parse().unwrap()))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_that_is_killed_in_mid_send_loses_no_vote_and_signs_no_second_hash() {
    let mut scenario = Scenario::calm("fleet", 10);
    scenario.spec.validators = 4;
    let mesh = scenario.start(Epoch(1)).await;
    let client = mesh.client().unwrap();
    let some = run(&mesh, "keygen fleet --count 3").await.stdout;
    let all = run(&mesh, &format!("keygen fleet --count {KEYS}"))
        .await
        .stdout;
    assert!(!some.is_empty() && all.starts_with(&some));
    let mut orders = String::from("project near open\n");
    orders.extend(all.lines().map(|key| format!("add {}\n", key.unwrap())));
    let epoch = apply(&mesh, &orders).await[0];
    let ms = client.genesis().start_ms(epoch);
    let line = |key: usize, project: &str, hash: Hash| {
        format!("{}.{:03} {key} {project} {hash}\r\n", ms / 1000, ms % 1000)
    };

    // With no quorum, nothing that the first run sends can be acked.
    let stopped = [Node::Anchor, Node::Validator(0), Node::Validator(1)];
    until_begun(&client, epoch.minus(1)).await;
    stopped
        .iter()
        .for_each(|&it| mesh.set_paused(it, true).unwrap());
    let votes = String::from_iter((0..KEYS).map(|key| line(key, "near", Hash::ZERO)));
    let (mut fleet, mut printed) = start(&mesh, format!("\u{feff}{votes}").as_bytes());
    assert!(
        printed.any(|it| it["saved"].as_u64().unwrap_or_else(|| panic!("{it}")) == KEYS as u64)
    );
    fleet.kill().unwrap();
    fleet.wait().unwrap();
    stopped
        .iter()
        .for_each(|&it| mesh.set_paused(it, false).unwrap());

    let mistakes = [
        (
            line(0, "near", Hash::of(b"another")).into_bytes(),
            "already signed",
        ),
        (line(KEYS, "near", Hash::ZERO).into(), "no such key"),
        (line(0, "far", Hash::ZERO).into(), "no project called"),
        (line(1, "99999", Hash::ZERO).into(), "no such project"),
        (format!("{}\n", "x".repeat(5000)).into(), "over 1024 bytes"),
        (b"\xff\n".into(), "UTF-8"),
        (b"1 2 3".into(), "four fields"),
    ];
    let input = Vec::from_iter(mistakes.iter().flat_map(|it| it.0.clone()));
    let (mut fleet, printed) = start(&mesh, &input);
    let printed = Vec::from_iter(printed);
    assert_eq!(fleet.wait().unwrap().code(), Some(1));
    let errors = Vec::from_iter(printed.iter().filter_map(|it| it["error"].as_str()));
    assert_eq!(errors.len(), mistakes.len(), "{errors:?}");
    for (_, words) in mistakes {
        assert!(errors.iter().any(|it| it.contains(words)), "{errors:?}");
    }
    let is_counted = |it: &&Value| it["fate"] == "backed" && it["epoch"] == epoch.0;
    assert_eq!(printed.iter().filter(is_counted).count(), KEYS);
    clear_away(mesh);
}
