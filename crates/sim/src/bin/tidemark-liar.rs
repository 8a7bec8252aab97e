//! A validator that breaks the rules on purpose (a Byzantine validator), for testing. It makes the
//! simulator's attacks from a real process, with real sockets, a real disk and the real API.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use reqwest::header::CONTENT_TYPE;
use tidemark_client::Directory;
use tidemark_lab::mesh::SPARE_SUBMITTERS;
use tidemark_lab::workload::submitter_key;
use tidemark_node::Config;
use tidemark_protocol::{Input, Machine, MachineStatus, Now, Setup, Step};
use tidemark_sim::liar::{Attack, AttackPlan, Liar, Plot, Relics};
use tidemark_types::api::{BINARY, MAX_SUBMISSIONS, SubmitRequest};
use tidemark_types::{
    Epoch, Evidence, Genesis, Member, PublicKey, SecretKey, Submission, SubmitterId, encode,
};
use tokio::runtime::{Builder, Runtime};

/// Runs a validator that breaks the protocol on purpose (a liar), to test a mesh of your own.
#[derive(Parser)]
struct Args {
    /// A validator's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Behave honestly until this epoch begins.
    #[arg(long, value_name = "EPOCH", default_value = "0")]
    from_epoch: Epoch,
    /// The random seed, which must be the same for all the liars. If `bench`, `devnet` or `layout`
    /// made the network with this seed, the liars also derive the keys of its spare submitters.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// All the lying validators, separated by commas. Give each one's public key, or its index in
    /// the genesis. They go on colluding when a change of committee renumbers them.
    #[arg(long, value_name = "VALIDATORS", value_delimiter = ',', value_parser = accomplice)]
    accomplices: Vec<Accomplice>,
    /// Which attacks to make: `mix` for many at once, `turns` for one liar in each epoch, or
    /// `worst` for those that delayed batches most in the simulator's search. You may also give the
    /// name of another plan in `crates/sim/plans.toml`, a `.toml` file with one such plan, or names
    /// of attacks separated by commas, as in `Replay,LastMoment`.
    #[arg(long, default_value = "mix")]
    plan: AttackPlan,
}

#[derive(Clone)]
enum Accomplice {
    Founder(usize),
    Key(PublicKey),
}

fn accomplice(text: &str) -> Result<Accomplice> {
    Ok(match text.parse() {
        Ok(index) => Accomplice::Founder(index),
        Err(_) => Accomplice::Key(text.parse()?),
    })
}

impl Accomplice {
    fn key(&self, genesis: &Genesis) -> Option<PublicKey> {
        match self {
            Self::Founder(index) => Some(genesis.charter().validators.get(*index)?.key),
            Self::Key(key) => Some(*key),
        }
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let path = args
        .config
        .canonicalize()
        .context("cannot find the configuration")?;
    let config: Config = toml::from_str(&std::fs::read_to_string(&path)?)?;
    // Relative paths in the configuration file start from the folder that holds the file.
    std::env::set_current_dir(path.parent().context("the configuration is not a file")?)?;
    let apis = Arc::new(Apis::find(Path::new("../mesh.json"))?);
    let relics = Relics::default();
    let make = move |setup: Setup, recent, records| {
        let keys = args.accomplices.iter().map(|it| it.key(&setup.genesis));
        let plot = Plot {
            seed: args.seed,
            accomplices: keys.flatten().collect(),
            from: args.from_epoch,
            submitters: spare_submitters(&setup.genesis, args.seed),
            plan: args.plan.clone(),
            relics: relics.clone(),
        };
        RealLiar {
            urls: apis.urls_in(&setup.genesis),
            liar: Liar::new(plot, setup, recent, records),
            apis: apis.clone(),
        }
    };
    tidemark_node::run_machine(
        &config,
        tidemark_protocol::VERSION,
        make,
        tidemark_node::terminated(),
    )
}

fn spare_submitters(genesis: &Genesis, seed: u64) -> Vec<(SubmitterId, SecretKey)> {
    let count = genesis.charter().submitters.len() as u32;
    let spare = count.saturating_sub(SPARE_SUBMITTERS)..count;
    let keys = spare.map(|index| (SubmitterId(index), submitter_key(seed, index)));
    keys.filter(|(id, key)| genesis.registry().key(*id) == Some(&key.public()))
        .collect()
}

/// The validators' APIs, for the attacks that a liar makes as a client.
struct Apis {
    /// Those of the founders, in the order of the genesis.
    urls: Vec<String>,
    http: reqwest::Client,
    runtime: Runtime,
}

impl Apis {
    /// Reads the validators' URLs from the `mesh.json` that the lab writes beside their folders. If
    /// there is no such file, the liar makes no attacks as a client.
    fn find(directory: &Path) -> Result<Self> {
        let urls = if directory.exists() {
            Directory::load(directory)?.validators
        } else {
            Vec::new()
        };
        let http = reqwest::Client::builder()
            .http2_prior_knowledge()
            .timeout(Duration::from_secs(5));
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        Ok(Self {
            urls,
            http: http.build()?,
            runtime,
        })
    }

    /// The URL of each validator of an era, if it is known.
    fn urls_in(&self, era: &Genesis) -> Vec<Option<String>> {
        let (council, founders) = (era.council(), &era.charter().validators);
        let url = |member: &Member| {
            let contact = council.contacts.iter().find(|it| it.name == member.name);
            let founder = founders.iter().position(|it| it.key == member.key);
            (contact
                .map(|it| &it.api)
                .or_else(|| self.urls.get(founder?)))
            .cloned()
        };
        council.validators.iter().map(url).collect()
    }

    /// Sends submissions to one validator's API, and ignores the answers.
    fn submit(&self, url: &str, submissions: &[Submission]) {
        for some in submissions.chunks(MAX_SUBMISSIONS) {
            let body = encode(&SubmitRequest {
                submissions: some.to_vec(),
                sole: true,
            });
            let post = self
                .http
                .post(format!("{url}/v1/submissions"))
                .header(CONTENT_TYPE, BINARY);
            self.runtime
                .spawn(async move { post.body(body).send().await.map(drop) });
        }
    }
}

/// Runs a liar in a real node. It also carries out the attacks that need a socket or a thread,
/// which in a simulated run are the simulator's job.
struct RealLiar {
    liar: Liar,
    apis: Arc<Apis>,
    /// The URLs of the validators of its era.
    urls: Vec<Option<String>>,
}

impl Machine for RealLiar {
    fn handle(&mut self, now: Now, input: Input) {
        self.liar.handle(now, input);
    }

    fn step(&mut self, now: Now) -> Step {
        // To read slowly in earnest, the liar must let its sockets' buffers fill up. That happens
        // only if the thread that drains them is blocked.
        if self.liar.is_making(Attack::ReadSlowly) && now.steady_ms % 8_000 < 1_000 {
            std::thread::sleep(Duration::from_secs(4));
        }
        let step = self.liar.step(now);
        for (to, submissions) in self.liar.take_requests() {
            if let Some(url) = &self.urls[to.index()] {
                self.apis.submit(url, &submissions);
            }
        }
        step
    }

    fn status(&self, now: Now) -> MachineStatus {
        self.liar.status(now)
    }

    fn needed_batch(&self) -> Option<Epoch> {
        self.liar.needed_batch()
    }

    fn evidence(&self) -> Vec<Evidence> {
        self.liar.evidence()
    }
}
