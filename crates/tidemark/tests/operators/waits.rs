//! What commands wait for, and what they tell without waiting.

use std::fs::File;
use std::process::{Child, ExitStatus};
use std::time::{Duration, SystemTime};

use tidemark_client::unix_ms;
use tidemark_types::Hash;
use tidemark_types::files::read_genesis;

use crate::desk::{Desk, eventually};
use crate::network::{Network, get, terminate};

/// A command in the background, which is killed when this is dropped.
struct Running<'a> {
    desk: &'a Desk,
    child: Child,
    output: &'a str,
}

impl<'a> Running<'a> {
    fn start(desk: &'a Desk, line: &str, input: &str, output: &'a str) -> Self {
        desk.write("input", input);
        let (mut command, file) = (
            desk.command(line),
            File::create(desk.folder.join(output)).unwrap(),
        );
        command.stdin(File::open(desk.folder.join("input")).unwrap());
        command.stdout(file.try_clone().unwrap()).stderr(file);
        let child = command.spawn().unwrap();
        Self {
            desk,
            child,
            output,
        }
    }

    fn printed(&self) -> String {
        self.desk.read(self.output)
    }

    /// Waits until it has printed these words, and checks that it goes on.
    #[track_caller]
    fn prints(&mut self, words: &str) {
        eventually(words, || {
            let ended = self.child.try_wait().unwrap();
            assert_eq!(ended, None, "{}", self.printed());
            self.printed().contains(words)
        });
    }

    fn ends(&mut self) -> ExitStatus {
        eventually("it has ended", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// A fleet's line for a block that was made so many seconds ago.
fn vote(seconds_ago: u64, project: u32) -> String {
    let time = unix_ms() / 1000 - seconds_ago;
    format!("{time} 0 {project} {}\n", Hash::of(b"snapshot"))
}

#[test]
fn a_fleet_waits_for_a_fate_through_an_outage_of_every_server() {
    let mut network = Network::introduced();
    network.finish = network
        .finish
        .replace("--epoch-ms 2000", "--epoch-ms 10000");
    let network = network.found();
    let (desk, servers) = (&network.outsider, network.start());
    // The outage must begin before the cutoff. The one vote then counts, but decides nothing.
    let genesis = read_genesis(&desk.folder.join("genesis.json")).unwrap();
    let middle_ms = genesis.cutoff_ms(genesis.epoch_at(unix_ms())) + 4000;
    std::thread::sleep(Duration::from_millis(middle_ms.saturating_sub(unix_ms())));
    let mut fleet = Running::start(desk, "submit --keys . --wait", &vote(0, 0), "fleet.out");
    fleet.prints("receipted");
    drop(servers);
    fleet.prints("Still waiting");

    let _servers = network.start();
    assert!(fleet.ends().success(), "{}", fleet.printed());
    assert!(
        fleet.printed().ends_with(": no_consensus (withheld)\n"),
        "{}",
        fleet.printed()
    );
}

#[test]
fn a_restarted_fleet_tells_a_fate_while_another_vote_is_held() {
    let network = Network::founded_with(SystemTime::now(), " --compute-time 10m");
    let (desk, _servers) = (&network.outsider, network.start());
    let votes = vote(594, 0) + &vote(0, 1);
    let mut first = Running::start(desk, "submit --keys .", &votes, "first.out");
    first.prints("saved up to line 2");
    drop(first);
    Running::start(desk, "submit --keys . --wait", "", "second.out").prints("project 0: backed");
}

#[test]
fn verify_waits_for_an_anchor_log_that_is_down_if_it_is_told_to_wait() {
    let network = Network::founded();
    crate::committee::share_the_directory(&network);
    let (desk, mut servers) = (&network.outsider, network.start());
    terminate(&mut servers[0]);
    desk.run("submit --block-time NOW --key 0.key --project 0 --file 0.key --out receipt.json");
    let (hash, url) = (desk.json("genesis")["hash"].clone(), network.ports.api(0));
    let by_url = format!(
        "verify receipt.json --wait --mesh http://{url} --network {}",
        hash.as_str().unwrap()
    );
    let mut waits = [
        ("verify receipt.json --wait", "file.out"),
        (&by_url, "url.out"),
    ]
    .map(|(line, output)| Running::start(desk, line, "", output));
    for verify in &mut waits {
        verify.prints("Waiting for the anchor log");
    }

    let _log = network.spawn(desk, "anchor");
    for verify in &mut waits {
        assert!(verify.ends().success());
        let printed = verify.printed();
        assert!(printed.contains("Kept: the anchored batch"), "{printed}");
    }
}

#[test]
fn waits_end_although_the_anchor_log_hears_from_no_validator() {
    let network = Network::founded();
    let (desk, mut servers) = (&network.outsider, network.start());
    terminate(&mut servers[0]);
    // It comes back on a port that only the clients are told of.
    let address = network.ports.api(4);
    let _log = network.spawn(desk, &format!("anchor --listen {address}"));
    eventually("it answers", || get(address, "/v1/status").is_some());
    let mut mesh: serde_json::Value = serde_json::from_str(&desk.read("mesh.json")).unwrap();
    mesh["anchor"] = format!("http://{address}").into();
    desk.write("mesh.json", mesh.to_string());

    let submit = "submit --block-time NOW --key 0.key --project 0 --file 0.key --out receipt.json";
    for (line, code) in [
        (&*format!("{submit} --wait"), 0),
        ("verify receipt.json", 0),
        ("verify receipt.json --wait", 3),
    ] {
        let mut running = Running::start(desk, line, "", "wait.out");
        let (ended, printed) = (running.ends(), running.printed());
        assert_eq!(ended.code(), Some(code), "{printed}");
        assert!(
            printed.contains("not show that it is anchored"),
            "{printed}"
        );
    }
}

#[test]
fn a_vote_that_the_registry_refuses_is_not_held_until_its_epoch() {
    let mut network = Network::introduced();
    let registrar = network.outsider.run("keygen registrar.key");
    network.finish += &format!(" --compute-time 10m --registrar {}", registrar.trim());
    let network = network.found();
    let (desk, _servers) = (&network.outsider, network.start());
    desk.write("orders.txt", "revoke 1\n");
    desk.run("registry apply orders.txt --key registrar.key");
    let submit = |key, project| {
        format!("submit --block-time NOW --key {key}.key --project {project} --file 0.key")
    };

    for (line, words) in [
        (submit(0, 10), "no such project"),
        (submit(1, 0), "revoked"),
    ] {
        let mut refused = Running::start(desk, &line, "", "refused.out");
        assert_eq!(refused.ends().code(), Some(1));
        assert!(refused.printed().contains(words), "{}", refused.printed());
    }
    let soon = unix_ms() / 1000 - 592;
    desk.run(&submit(0, 9).replace("NOW", &soon.to_string()));
}
