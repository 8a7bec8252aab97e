//! `tidemark devnet`, as a newcomer meets it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use crate::harness::{PROGRAM, fresh_folder};

#[test]
fn what_a_devnet_suggests_works_and_killing_it_leaves_no_process() {
    let folder = fresh_folder("devnet");
    let mut devnet = Command::new(PROGRAM);
    devnet.args([
        "devnet",
        "--validators",
        "4",
        "--epoch-ms",
        "2000",
        "--load",
        "100",
    ]);
    let mut devnet = devnet
        .current_dir(&folder)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(devnet.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);

    let advice: Vec<_> = lines
        .by_ref()
        .take_while(|line| !line.contains("no-consensus"))
        .collect();
    let commands = advice.iter().filter(|line| line.starts_with("  "));
    let script: Vec<_> = commands
        .take_while(|line| !line.contains("kill"))
        .cloned()
        .collect();
    let tried = Command::new("sh")
        .args(["-ec", &script.join("\n")])
        .current_dir(&folder)
        .output();
    let first_batch = lines.next().unwrap_or_default();
    devnet.kill().unwrap();
    devnet.wait().unwrap();

    assert!(script.len() >= 4, "{advice:#?}");
    assert!(tried.as_ref().unwrap().status.success(), "{tried:?}");
    let submissions = first_batch
        .split_whitespace()
        .nth(1)
        .and_then(|n| n.parse::<u32>().ok());
    assert!(submissions > Some(0), "{first_batch}");
    // `--load` is a rate, so an epoch of 2 s has about 200.
    assert!(submissions < Some(250), "{first_batch}");
    let genesis = std::fs::read(folder.join("devnet/genesis.json")).unwrap();
    let genesis: tidemark_types::Charter = serde_json::from_slice(&genesis).unwrap();
    assert_eq!(genesis.start_ms % 1000, 0, "epochs begin on a second");

    let deadline = Instant::now() + Duration::from_secs(30);
    for node in [
        "anchor",
        "validator-0",
        "validator-1",
        "validator-2",
        "validator-3",
    ] {
        // Each process holds a lock on its data folder for as long as it lives.
        let disk = std::fs::File::open(folder.join("devnet").join(node).join("data")).unwrap();
        while disk.try_lock().is_err() {
            assert!(Instant::now() < deadline, "{node} outlived the devnet");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
    std::fs::remove_dir_all(folder).unwrap();
}

#[test]
fn a_devnet_whose_output_is_no_longer_read_stops_without_a_panic() {
    let folder = fresh_folder("unread-devnet");
    let mut devnet = Command::new(PROGRAM)
        .args("devnet --validators 4 --epoch-ms 2000 --load 0".split(' '))
        .current_dir(&folder)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(devnet.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().starts_with("Starting"));
    drop(lines);

    let ended = devnet.wait_with_output().unwrap();
    assert_eq!(String::from_utf8_lossy(&ended.stderr), "");
    assert_eq!(ended.status.code(), Some(1));
    std::fs::remove_dir_all(folder).unwrap();
}
