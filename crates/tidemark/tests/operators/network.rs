//! Four operators who found a network, passing each other nothing but the ceremony's public files.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::ExitStatus;
use std::time::SystemTime;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;
use tidemark_lab::mesh::{Ports, Process, Tether};

use crate::desk::{Desk, contents, eventually};

pub struct Network {
    pub operators: [Desk; 4],
    /// Holds three submitters' keys, and runs the anchor log.
    pub outsider: Desk,
    pub ports: Ports,
    /// The last step of the ceremony, with what the operators agreed on.
    pub finish: String,
    pub tether: Tether,
    _root: TempDir,
}

impl Network {
    /// Everyone has a key, and every operator has every card.
    pub fn introduced() -> Self {
        Self::introduced_for(SystemTime::now())
    }

    fn introduced_for(start: SystemTime) -> Self {
        let root = tempfile::tempdir().unwrap();
        let start = humantime::format_rfc3339_seconds(start);
        let network = Self {
            operators: ["ash", "birch", "cedar", "elm"].map(|name| Desk::new(root.path(), name)),
            outsider: Desk::new(root.path(), "outsider"),
            ports: Ports::claim().unwrap(),
            finish: format!(
                "ceremony finish --submitters registry.txt --projects 10 --epoch-ms 2000 --start {start}"
            ),
            tether: Tether::new().unwrap(),
            _root: root,
        };
        let registry: String = (0..3)
            .map(|index| network.outsider.run(&format!("keygen {index}.key")))
            .collect();
        for desk in &network.operators {
            desk.write("registry.txt", &registry);
            desk.run("keygen validator.key");
            desk.run(&format!("ceremony card --name {}", desk.name));
        }
        network.exchange();
        network
    }

    /// Everyone has the genesis and their settings, and nothing runs.
    pub fn founded() -> Self {
        Self::founded_for(SystemTime::now())
    }

    /// The same for a network whose first epoch begins at this time.
    pub fn founded_for(start: SystemTime) -> Self {
        Self::founded_with(start, "")
    }

    /// The same, with more flags for the ceremony's last step.
    pub fn founded_with(start: SystemTime, flags: &str) -> Self {
        let mut network = Self::introduced_for(start);
        network.finish += flags;
        network.found()
    }

    /// Takes an [introduced](Self::introduced) network through the rest of its founding.
    pub fn found(self) -> Self {
        for step in [
            "ceremony deal",
            "ceremony accept",
            "ceremony close",
            &self.finish,
        ] {
            self.everyone(step);
        }
        self.configure();
        self.everyone("init");
        self
    }

    pub fn everyone(&self, line: &str) {
        for desk in &self.operators {
            desk.run(line);
        }
        self.exchange();
    }

    /// Each operator sends the others the public files that bear its name.
    pub fn exchange(&self) {
        for sender in &self.operators {
            for (path, bytes) in contents(&sender.folder.join("ceremony")) {
                if path.file_stem().unwrap() == sender.name {
                    let file = path.strip_prefix(&sender.folder).unwrap();
                    for desk in &self.operators {
                        fs::write(desk.folder.join(file), &bytes).unwrap();
                    }
                }
            }
        }
    }

    fn configure(&self) {
        let (ports, operators) = (&self.ports, self.operators.iter().enumerate());
        let anchor = format!("http://{}", ports.anchor());
        let peer = |(seat, desk): (_, &Desk)| {
            format!("{} = 'localhost:{}'\n", desk.name, ports.peer(seat).port())
        };
        let peers: String = operators.clone().map(peer).collect();
        for (seat, desk) in operators {
            let (peer, api) = (ports.peer(seat), ports.api(seat));
            desk.write("validator.toml", format!("peer_listen = '{peer}'\napi_listen = '{api}'\nanchor = '{anchor}'\n[peers]\n{peers}"));
        }

        let outsider = &self.outsider;
        for file in ["genesis.json", "new-network"] {
            outsider.write(file, self.operators[0].read(file));
        }
        outsider.write("anchor.toml", format!("listen = '{}'", ports.anchor()));
        let url = |member: &serde_json::Value| {
            let seat = self
                .operators
                .iter()
                .position(|desk| member["name"] == desk.name);
            format!("http://{}", ports.api(seat.unwrap()))
        };
        let validators: Vec<_> = outsider.json("genesis")["validators"]
            .as_array()
            .unwrap()
            .iter()
            .map(url)
            .collect();
        let mesh = json!({ "genesis": "genesis.json", "validators": validators, "anchor": anchor });
        outsider.write("mesh.json", mesh.to_string());
    }

    /// Starts a server, whose output goes to [`Self::log`].
    pub fn spawn(&self, desk: &Desk, line: &str) -> Process {
        self.tether
            .spawn(&mut desk.service(line), &desk.folder.with_extension("log"))
            .unwrap()
    }

    /// The operators in the order of the genesis. Of any two validators, the earlier calls the
    /// later.
    pub fn in_genesis_order(&self) -> Vec<&Desk> {
        let genesis = self.outsider.json("genesis");
        let desk = |member: &serde_json::Value| {
            self.operators
                .iter()
                .find(|desk| member["name"] == desk.name)
                .unwrap()
        };
        genesis["validators"]
            .as_array()
            .unwrap()
            .iter()
            .map(desk)
            .collect()
    }

    pub fn log(&self, desk: &Desk) -> String {
        fs::read_to_string(desk.folder.with_extension("log")).unwrap()
    }

    /// Starts the anchor log and then each validator, and waits until all are ready.
    pub fn start(&self) -> Vec<Process> {
        let mut processes = vec![self.spawn(&self.outsider, "anchor")];
        processes.extend(
            self.operators
                .iter()
                .map(|desk| self.spawn(desk, "validator --json")),
        );
        for seat in 0..self.operators.len() {
            eventually("the validators are ready", || {
                get(self.ports.api(seat), "/readyz").is_some()
            });
        }
        eventually("the log is ready", || {
            get(self.ports.anchor(), "/readyz").is_some()
        });
        processes
    }
}

/// Serves these routes in a real server's place, until the result is dropped.
pub fn stand_in(server: SocketAddr, routes: axum::Router) -> tokio::runtime::Runtime {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind(server))
        .unwrap();
    let (limits, never) = (Default::default(), std::future::pending());
    runtime.spawn(tidemark_http::serve(
        listener,
        routes,
        limits,
        |_| (),
        never,
    ));
    runtime
}

/// Sends SIGTERM, and waits.
pub fn terminate(process: &mut Process) -> ExitStatus {
    kill_process(Pid::from_raw(process.id() as i32).unwrap(), Signal::TERM).unwrap();
    eventually("it has stopped", || process.ended().is_some());
    process.ended().unwrap()
}

/// The body of a successful GET.
pub fn get(server: SocketAddr, route: &str) -> Option<String> {
    let reply = whole_reply(server, route)?;
    let (head, body) = reply.split_once("\r\n\r\n")?;
    head.starts_with("HTTP/1.0 200").then(|| body.into())
}

/// The reply to a GET, with its headers, whatever its status.
pub fn whole_reply(server: SocketAddr, route: &str) -> Option<String> {
    let (mut stream, mut reply) = (TcpStream::connect(server).ok()?, String::new());
    write!(stream, "GET {route} HTTP/1.0\r\n\r\n").ok()?;
    stream.read_to_string(&mut reply).ok()?;
    Some(reply)
}
