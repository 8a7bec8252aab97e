//! `tidemark layout`: the files of a network that is to be measured on separate machines.

use std::io::{Write, stdout};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use tidemark_client::unix_ms;
use tidemark_types::LimitSetting;

use crate::mesh::{Addresses, Network, Node, TlsPort, gateway_count};
use crate::workload::{DEFAULT_SEED, Trace, Workload, scale};

/// Write the folders of a test network that runs on several machines, and start nothing.
///
/// One person makes every key, so this is for experiments. Real operators use `tidemark ceremony`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder to write.
    dir: PathBuf,
    /// Each validator's host name, in order. A name may be repeated.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// The anchor log's host name.
    #[arg(long, value_name = "HOST")]
    anchor: String,
    /// Register the submitters and projects of this workload.
    #[arg(long, value_name = "NAME", default_value = "quarry")]
    workload: Workload,
    /// Register those of the trace in this folder instead, with its length of epoch. Every project
    /// is then open.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["workload", "scale", "epoch_ms"])]
    trace: Option<PathBuf>,
    /// Set one of the limits in the genesis, such as submitter_quota=16. It may be repeated.
    #[arg(long, value_name = "NAME=N")]
    limit: Vec<LimitSetting>,
    /// Multiply the numbers of submitters and projects by this factor.
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = scale)]
    scale: f64,
    // Off by default, because restricted projects give each key a smaller allowance, and so limit
    // what a stolen one can add. Turn it on to replay a trace, which has no assignments. The gain
    // was not measured. See journal/amendments.md.
    /// Leave every project open to all submitters. `tidemark load --trace` needs this.
    #[arg(long)]
    open_projects: bool,
    /// The random seed for the submitters' keys. Give `tidemark load` the same one.
    #[arg(long, value_name = "S", default_value_t = DEFAULT_SEED)]
    seed: u64,
    /// The length of an epoch, in milliseconds.
    #[arg(long, value_name = "MS", default_value_t = 12_000)]
    epoch_ms: u64,
    /// When epoch 0 begins, in milliseconds since the Unix epoch [default: now].
    #[arg(long, value_name = "MS")]
    start_ms: Option<u64>,
    /// The anchor log's port. Validator i listens on PORT + 2i + 1 for peers, and on PORT + 2i + 2
    /// for clients.
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..65_000))]
    port: u16,
    /// The address on which every server listens. The default is every interface.
    #[arg(long, value_name = "IP", default_value = "0.0.0.0")]
    listen: IpAddr,
    // Off by default, because other programs must then be told to trust its authority. Turn it on to
    // measure what handshakes cost. See journal/crowd-benchmark.md.
    /// Have clients use TLS: on TCP port PORT + 2i + 1 of validator i, and for the anchor log on the
    /// port after the last validator's. The certificates are signed by DIR/authority.pem.
    #[arg(long)]
    tls: bool,
    // Off by default, because one process can hold a smaller crowd's connections by itself. Turn it on
    // for more lone clients than that. See journal/gateways.md.
    /// Give each validator K gateways, which take its ports for clients. It and their metrics then use
    /// the next ports after all those, on 127.0.0.1.
    #[arg(long, value_name = "K", default_value_t = 0, value_parser = gateway_count())]
    gateways: usize,
}

impl Args {
    /// Writes the folders.
    pub fn run(self) -> Result<ExitCode> {
        let dir = self.dir.display();
        ensure!(!self.dir.exists(), "{dir} exists already");
        let trace = self.trace()?;
        let assignments = trace.assignments()?.filter(|_| !self.open_projects);
        let start_ms = || self.start_ms.unwrap_or_else(unix_ms);
        let network = Network::found_with(
            &self.dir,
            &trace.spec,
            assignments,
            &self.limit,
            self.seed,
            start_ms,
        )?;

        let peer_port = |index: usize| self.port + 2 * index as u16 + 1;
        let api_port = |index| peer_port(index) + 1;
        let listen = |port| SocketAddr::from((self.listen, port));
        let anchor = format!("{}:{}", self.anchor, self.port);
        let hosts = self.hosts.iter().enumerate();
        network.configure_anchor(listen(self.port))?;
        for index in 0..self.hosts.len() {
            let others = hosts.clone().filter(|&(peer, _)| peer != index);
            let addresses = Addresses {
                publishes_directory: true,
                peer_listen: listen(peer_port(index)),
                api_listen: listen(api_port(index)),
                peers: others
                    .map(|(i, host)| (i, format!("{host}:{}", peer_port(i))))
                    .collect(),
                anchor: anchor.clone(),
            };
            network.configure_validator(index, addresses)?;
        }
        let apis: Vec<_> = hosts
            .map(|(i, host)| format!("{host}:{}", api_port(i)))
            .collect();
        network.publish(&apis, &anchor)?;
        if self.tls {
            let port_of = |node| {
                let (index, host) = match node {
                    Node::Validator(index) => (index, &self.hosts[index]),
                    Node::Anchor => (self.hosts.len(), &self.anchor),
                };
                TlsPort {
                    listen: listen(peer_port(index)),
                    host: host.clone(),
                }
            };
            network.serve_tls(port_of, [])?;
        }
        let mut private =
            (api_port(self.hosts.len())..=u16::MAX).map(|it| ([127, 0, 0, 1], it).into());
        for index in (0..self.hosts.len()).filter(|_| self.gateways > 0) {
            let ports: Vec<SocketAddr> = private.by_ref().take(1 + self.gateways).collect();
            ensure!(ports.len() > self.gateways, "--port is too high");
            network.add_gateways(Node::Validator(index), ports[0], ports.into_iter().skip(1))?;
        }

        let gateway =
            |it| format!("\n  tidemark gateway --config {dir}/validator-I/gateways/{it}.toml");
        let gateways = String::from_iter((0..self.gateways).map(gateway));
        writeln!(
            stdout(),
            "Copy {dir} to every machine. Then, on the anchor log's:
  tidemark anchor --config {dir}/anchor/anchor.toml
on the host of validator I:
  tidemark init --config {dir}/validator-I/validator.toml
  tidemark validator --config {dir}/validator-I/validator.toml{gateways}
and give {dir}/mesh.json to `tidemark load` and `tidemark audit`."
        )?;
        if self.listen.is_unspecified() {
            writeln!(
                stdout(),
                "The servers will listen on every network interface. To choose one, use --listen."
            )?;
        }
        Ok(ExitCode::SUCCESS)
    }

    /// The traffic that the network is for.
    fn trace(&self) -> Result<Trace> {
        let Some(folder) = &self.trace else {
            let mut spec = self.workload.spec(self.hosts.len(), 0).scaled(self.scale);
            spec.epoch_ms = self.epoch_ms;
            return Ok(Trace::generate(self.workload, spec, self.seed));
        };
        let trace = Trace::open(folder)?;
        let validators = trace.spec.validators;
        ensure!(
            validators == self.hosts.len(),
            "the trace is for {validators} validators"
        );
        Ok(trace)
    }
}
