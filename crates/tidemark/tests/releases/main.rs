//! What the users of a release have stored opens whole in today's program.
//!
//! Each archive here is a network that crashed under that release: its servers' folders,
//! a user's keys and saved files, and in `seen.json` what that release read from them.
//! `make_release.py` makes one. Add an archive for each new format, and never remake an old one.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;
use tidemark_client::unix_ms;
use tidemark_lab::mesh::{Clocks, Node, Process, Tether};

#[derive(Deserialize)]
struct Seen {
    stopped_ms: i64,
    /// The epoch of the receipts in `user/open`, whose submissions are only in write-ahead logs.
    open: u64,
    /// What `verify` said of each file in `user/saved`.
    verdicts: BTreeMap<String, Value>,
    servers: BTreeMap<String, Server>,
}

#[derive(Deserialize)]
struct Server {
    api: String,
    /// What it answered on each route, with no other server running.
    replies: BTreeMap<String, Value>,
}

/// An unpacked archive. Its processes share a clock that is set back to the moment of the crash.
struct Release {
    seen: Seen,
    clocks: Clocks,
    tether: Tether,
    root: TempDir,
    /// An archive's addresses are fixed, so tests take turns by holding this port.
    _turn: TcpListener,
}

impl Release {
    async fn unpack(name: &str) -> Self {
        let turn = async || TcpListener::bind("127.0.74.1:7399").ok();
        let _turn = eventually("a turn at the addresses", turn).await;
        let root = tempfile::tempdir().unwrap();
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases");
        let mut tar = Command::new("tar");
        tar.args(["-xJf", &format!("{folder}/{name}.tar.xz")]);
        assert!(tar.current_dir(&root).status().unwrap().success());
        let seen = fs::read(root.path().join("seen.json")).unwrap();
        let seen: Seen = serde_json::from_slice(&seen).unwrap();
        let clocks = Clocks::build(&root.path().join("clock"), [Node::Anchor].into_iter()).unwrap();
        let back_ms = seen.stopped_ms - unix_ms() as i64;
        clocks.step(Node::Anchor, back_ms).unwrap();
        Self {
            seen,
            clocks,
            tether: Tether::new().unwrap(),
            root,
            _turn,
        }
    }

    fn command(&self, folder: &str, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark"));
        command.args(line.split_whitespace()).env_clear();
        command.current_dir(self.root.path().join(folder));
        self.clocks.attach(Node::Anchor, &mut command);
        command
    }

    /// The last thing that a user's command prints. It must succeed.
    fn run(&self, line: &str) -> Value {
        let output = self.command("user", line).arg("--json").output().unwrap();
        let Output { status, stdout, .. } = &output;
        assert!(status.success(), "{line}: {output:?}");
        serde_json::from_str(str::from_utf8(stdout).unwrap().lines().last().unwrap()).unwrap()
    }

    fn log(&self, server: &str) -> PathBuf {
        self.root.path().join(server).with_extension("log")
    }

    fn start(&self, server: &str) -> Process {
        let line = match server {
            "anchor" => "anchor",
            "observer" => &format!("observer --api-listen {}", self.seen.servers[server].api),
            _ => "validator",
        };
        let (mut command, log) = (self.command(server, line), self.log(server));
        self.tether.spawn(&mut command, &log).unwrap()
    }

    /// A successful reply, in the form that `seen.json` has.
    async fn get(&self, server: &str, route: &str) -> Option<Value> {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = http.get(format!("http://{}{route}", self.seen.servers[server].api));
        let reply = request.send().await.ok()?.error_for_status().ok()?;
        let bytes = reply.bytes().await.ok()?;
        let hex = || String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        Some(serde_json::from_slice(&bytes).unwrap_or_else(|_| hex().into()))
    }

    async fn wait_for(&self, server: &str, route: &str) -> Value {
        let what = format!("{route} from {server}");
        eventually(&what, async || self.get(server, route).await).await
    }
}

impl Drop for Release {
    fn drop(&mut self) {
        for server in self.seen.servers.keys() {
            let log = fs::read_to_string(self.log(server)).unwrap_or_default();
            println!("== {server}\n{log}");
        }
    }
}

async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Whether `new` says all that `old` did. Replies may gain fields.
fn says_all(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(new), Value::Object(old)) => old
            .iter()
            .all(|(field, old)| new.get(field).is_some_and(|new| says_all(new, old))),
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| says_all(new, old))
        }
        _ => new == old,
    }
}

/// A server that runs alone cannot hide a loss by fetching from another.
async fn each_folder_serves_what_it_did_after_its_upgrade_and_after_a_restart(release: Release) {
    let servers = &release.seen.servers;
    for (name, server) in servers.iter().chain(servers) {
        let _running = release.start(name);
        release.wait_for(name, "/v1/status").await;
        for (route, old) in &server.replies {
            let new = release.get(name, route).await.unwrap_or_default();
            assert!(says_all(&new, old), "{name}, {route}: {new}, and not {old}");
        }
    }
}

/// An earlier program would ignore a new archive, and so must be shut out by a new label.
async fn an_upgraded_folder_has_the_new_label_and_the_archives_that_go_with_it(release: Release) {
    for (server, folder, label, archives) in [
        (
            "ash",
            "ash/data",
            "validator 7",
            "amendments batches checks handovers patches refills",
        ),
        (
            "anchor",
            "anchor/anchor-data",
            "anchor log 5",
            "amendments batches handovers landmarks patches rivals stamps tally",
        ),
    ] {
        let _running = release.start(server);
        release.wait_for(server, "/v1/status").await;
        let folder = release.root.path().join(folder);
        let files = fs::read_dir(&folder).unwrap();
        let mut found: Vec<_> = files
            .map(|file| file.unwrap().file_name().into_string().unwrap())
            .filter_map(|name| name.strip_suffix(".records").map(String::from))
            .collect();
        found.sort();
        assert_eq!(found.join(" "), archives, "{label}");
        let written = fs::read_to_string(folder.join("LABEL")).unwrap();
        assert!(
            written.lines().next().unwrap().ends_with(label),
            "{written}"
        );
    }
}

async fn the_network_goes_on_and_honours_every_receipt(release: Release) {
    let Seen { open, verdicts, .. } = &release.seen;
    let offline = "--offline genesis.json --handovers handovers.json";
    for file in verdicts.keys() {
        release.run(&format!("verify {file} {offline}"));
    }

    // These are just a quorum, so no batch is made if one of them takes its disk for lost or old.
    let _running = ["anchor", "observer", "ash", "cedar", "fir"].map(|name| release.start(name));
    let batch = format!("/v1/batches/{open}");
    for server in ["anchor", "observer"] {
        release.wait_for(server, &batch).await;
    }
    let _last = release.start("birch");
    for server in ["anchor", "observer", "ash", "birch", "cedar", "fir"] {
        release.wait_for(server, "/readyz").await;
    }

    for index in 0..3 {
        let verdict = release.run(&format!("verify open/vote-{index}.json --wait"));
        // The stop cut their epoch short, so the last one, which is its project's only vote, decides nothing.
        let (fate, is_withheld) = [("backed", false), ("no_consensus", true)][index / 2];
        assert_eq!(verdict["fate"], fate, "{verdict}");
        assert_eq!(verdict["withheld"] == true, is_withheld, "{verdict}");
    }
    for (file, old) in verdicts {
        let new = release.run(&format!("verify {file}"));
        assert!(says_all(&new, old), "{file}: {new}, and not {old}");
    }
    // The amendment added this key and this project.
    let mut date = Command::new("date");
    release.clocks.attach(Node::Anchor, &mut date);
    let now = String::from_utf8(date.arg("+%s.%3N").output().unwrap().stdout).unwrap();
    let now = now.trim();
    release.run(&format!(
        "submit --block-time {now} --key 3.key --project club --file genesis.json --wait"
    ));
    fs::write(release.root.path().join("user/orders.txt"), "retire 6").unwrap();
    release.run("registry apply orders.txt --key registrar.key");
}

/// Makes a test of each check for each archive.
macro_rules! for_each_archive {
    ($($check:ident),+) => {$(
        mod $check {
            #[tokio::test]
            async fn format_3() {
                super::$check(super::Release::unpack("format-3").await).await;
            }

            #[tokio::test]
            async fn format_4() {
                super::$check(super::Release::unpack("format-4").await).await;
            }
        }
    )+};
}

for_each_archive!(
    each_folder_serves_what_it_did_after_its_upgrade_and_after_a_restart,
    an_upgraded_folder_has_the_new_label_and_the_archives_that_go_with_it,
    the_network_goes_on_and_honours_every_receipt
);
