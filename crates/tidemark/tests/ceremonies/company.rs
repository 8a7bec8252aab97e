//! Operators who have enrolled to found a network, each in a folder of their own, and their proposer.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use tempfile::TempDir;
use tidemark_ceremony::proposed::Board;
use tidemark_lab::mesh::{Ports, Process, Tether};
use tidemark_types::SecretKey;
use tidemark_types::files::read_key;

use crate::desk::{Desk, contents};
use crate::network::get;

/// The mailbox listens where the validator with this seat would.
pub const MAILBOX_SEAT: usize = 30;

pub struct Company {
    pub operators: Vec<Desk>,
    /// Keeps the ceremony in its folder `mail`, and a submitter's key. It is no operator.
    pub proposer: Desk,
    pub proposal: String,
    pub ports: Ports,
    tether: Tether,
    _root: TempDir,
}

impl Company {
    pub fn propose(size: usize, flags: &str) -> Self {
        let (root, ports) = (tempfile::tempdir().unwrap(), Ports::claim().unwrap());
        let proposer = Desk::new(root.path(), "proposer");
        proposer.write(
            "submitters.txt",
            as_windows_saves(&proposer.run("keygen submitter.key")),
        );
        let operators = Vec::from_iter((0..size).map(|seat| {
            let desk = Desk::new(root.path(), format!("v{seat:02}").leak());
            enrol(&desk, &ports, seat, &proposer);
            desk
        }));
        let proposed = proposer.json(&format!(
            "ceremony propose {} --dir mail --anchor http://{} --submitters submitters.txt \
             --projects 1 --epoch-ms 4000 --start {} {flags}",
            proposer.files_named(".enrolment").join(" "),
            ports.anchor(),
            humantime::format_rfc3339_seconds(SystemTime::now()),
        ));
        Self {
            operators,
            proposer,
            proposal: proposed["proposal"].as_str().unwrap().into(),
            ports,
            tether: Tether::new().unwrap(),
            _root: root,
        }
    }

    pub fn mailbox(&self) -> SocketAddr {
        self.ports.api(MAILBOX_SEAT)
    }

    pub fn start_mailbox(&self, folder: &str) -> Process {
        let line = format!("ceremony mailbox {folder} --listen {}", self.mailbox());
        let process = self.spawn(&self.proposer, &line);
        patiently("the mailbox answers", || {
            get(self.mailbox(), "/v1/ceremony").is_some()
        });
        process
    }

    /// The one command that every operator runs.
    pub fn join(&self) -> String {
        format!(
            "ceremony join http://{} --proposal {}",
            self.mailbox(),
            self.proposal
        )
    }

    /// The same through the proposer's folder.
    pub fn join_by_hand(&self) -> String {
        format!(
            "ceremony join ../proposer/mail --proposal {}",
            self.proposal
        )
    }

    pub fn spawn(&self, desk: &Desk, line: &str) -> Process {
        spawn(&self.tether, desk, line)
    }
}

/// Makes a key, and sends the proposer its enrolment.
pub fn enrol(desk: &Desk, ports: &Ports, seat: usize, proposer: &Desk) {
    let (name, peer, api) = (desk.name, ports.peer(seat), ports.api(seat));
    desk.run("keygen validator.key");
    desk.run(&format!(
        "ceremony enrol --name {name} --peer {peer} --api http://{api}"
    ));
    let file = format!("{name}.enrolment");
    proposer.write(&file, as_windows_saves(&desk.read(&file)));
}

fn as_windows_saves(text: &str) -> String {
    format!("\u{feff}{}", text.replace('\n', "\r\n"))
}

pub fn spawn(tether: &Tether, desk: &Desk, line: &str) -> Process {
    tether
        .spawn(&mut desk.command(line), &desk.folder.with_extension("out"))
        .unwrap()
}

/// What the commands that were spawned at this desk have printed.
pub fn printed(desk: &Desk) -> String {
    fs::read_to_string(desk.folder.with_extension("out")).unwrap()
}

#[track_caller]
pub fn succeeds(desk: &Desk, process: &mut Process) {
    patiently(desk.name, || process.ended().is_some());
    assert!(process.ended().unwrap().success(), "{}", printed(desk));
}

/// Runs `join --once`, which must leave the ceremony unfinished, and returns all that it printed.
#[track_caller]
pub fn take_a_turn(desk: &Desk, join: &str) -> String {
    let output = desk.attempt(&format!("{join} --once"));
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

pub fn key_of(desk: &Desk) -> SecretKey {
    read_key(&desk.folder.join("validator.key")).unwrap()
}

/// The proposal and the letters in a ceremony's folder.
pub fn board_in(folder: &Path) -> Board {
    let files = contents(folder);
    let proposal = serde_json::from_slice(&files[&folder.join("proposal.json")]);
    let mut board = Board::new(proposal.unwrap()).unwrap();
    for (file, bytes) in files {
        if file.extension().unwrap() == "letter" {
            board.admit(&bytes).unwrap();
        }
    }
    board
}

/// The deadline only ends a test that would otherwise hang.
#[track_caller]
pub fn patiently(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(300);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting: {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}
