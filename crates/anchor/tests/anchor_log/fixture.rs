//! A network whose batches the tests sign themselves, and an anchor log for it.

use std::net::TcpListener;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tidemark_anchor::Config;
use tidemark_types::api::{
    AnchorHeadersReply, AnchorReply, AnchorState, AnchorStatus, Offer, Problem, Progress,
    RollCallAnswer,
};
use tidemark_types::files::{write_genesis, write_new_network};
use tidemark_types::*;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// No outgoing connection comes from this address, so none takes the port while the log restarts.
const HOST: &str = if cfg!(target_os = "linux") {
    "127.0.0.74"
} else {
    "127.0.0.1"
};

pub struct Network {
    pub genesis: Genesis,
    pub config: Config,
    pub keys: Vec<SecretKey>,
    _folder: TempDir,
}

impl Network {
    /// A network that starts in 2096, so that no batch is ever overdue.
    pub fn new(validators: u8) -> Self {
        Self::starting_at(4_000_000_000_000, validators)
    }

    pub fn starting_at(start_ms: u64, validators: u8) -> Self {
        let mut keys: Vec<_> = (0..validators)
            .map(|i| SecretKey::from_seed([i; 32]))
            .collect();
        keys.sort_by_key(SecretKey::public);
        let member = |key: &SecretKey| Member {
            name: key.public().to_string(),
            key: key.public(),
        };
        let charter = Charter {
            start_ms,
            epoch_ms: 1000,
            limits: Limits::for_submitters(0),
            validators: keys.iter().map(member).collect(),
            coin: Vec::new(),
            projects: 100,
            submitters: Vec::new(),
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        };
        let folder = TempDir::new().unwrap();
        let config = Config {
            genesis: folder.path().join("genesis.json"),
            data_dir: folder.path().join("data"),
            listen: TcpListener::bind((HOST, 0)).unwrap().local_addr().unwrap(),
            ..Config::default()
        };
        write_genesis(&config.genesis, &charter).unwrap();
        write_new_network(&config.genesis).unwrap();
        Self {
            genesis: Genesis::new(charter).unwrap(),
            config,
            keys,
            _folder: folder,
        }
    }

    /// The folder in which the log keeps its spare handovers.
    pub fn spares(&self) -> PathBuf {
        let network = &self.genesis.hash().to_string()[..8];
        let name = format!("network-{network}.handovers");
        self.config.genesis.with_file_name(name)
    }

    /// Deletes that folder, so that the log knows only what its data folder holds.
    pub fn lose_spares(&self) {
        std::fs::remove_dir_all(self.spares()).unwrap();
    }

    pub fn lose_both_folders(&self) {
        std::fs::remove_dir_all(&self.config.data_dir).unwrap();
        self.lose_spares();
    }

    /// Batches from epoch 0 on, each with a result for the first `projects` even projects.
    pub fn chain(&self, epochs: u64, projects: u32) -> Vec<Offer> {
        self.chain_in(&self.genesis, self.genesis.hash(), 0..epochs, projects)
    }

    /// The same for these epochs, signed in the era that `era` dereferences to.
    pub fn chain_in(
        &self,
        era: &Genesis,
        mut previous: Hash,
        epochs: Range<u64>,
        projects: u32,
    ) -> Vec<Offer> {
        let batch = |epoch: u64| {
            let result = |i: u32| ProjectResult {
                project: ProjectId(2 * i),
                hash: Some(Hash::of(&encode(&(epoch, i)))),
                backers: 2,
                submitters: 3,
            };
            let results: Vec<_> = (0..projects).map(result).collect();
            let header = BatchHeader {
                handover: None,
                epoch: Epoch(epoch),
                previous,
                results: Commitment::of(&results),
                entries: Commitment::of::<Entry>(&[]),
                totals: Totals::default(),
                digests: ValidatorSet::EMPTY,
                schedule: Schedule::at_genesis(era),
            };
            previous = header.hash();
            let signers = self
                .genesis
                .committee()
                .members()
                .take(self.genesis.committee().quorum());
            let sign = |id: ValidatorId| {
                (
                    id,
                    self.keys[id.index()].sign(era, Domain::Batch, &previous),
                )
            };
            let signatures = Quorum::gather(&self.genesis, &signers.map(sign).collect()).unwrap();
            Offer {
                batch: SignedHeader { header, signatures },
                results,
            }
        };
        epochs.map(batch).collect()
    }

    /// The first rescue, from this batch, signed by the first few validators.
    pub fn rescue(&self, last: &Offer, signers: usize) -> SignedRescue {
        self.rescue_after(&self.genesis, last, signers)
    }

    /// The same, for the rescue that follows these eras.
    pub fn rescue_after(&self, eras: &Genesis, last: &Offer, signers: usize) -> SignedRescue {
        let rescue = Rescue::after(eras, Some(last.batch.header.clone()));
        let keys = self.keys[..signers].iter();
        SignedRescue {
            signatures: keys.map(|key| rescue.approve(&self.genesis, key)).collect(),
            rescue,
        }
    }

    /// One validator's answer to the log's roll call, with the handovers of these eras.
    pub async fn answer(
        &self,
        log: &Client,
        validator: usize,
        eras: &Genesis,
        next: u64,
    ) -> Vec<u8> {
        let progress = Progress {
            era: eras.newest().number(),
            next: Epoch(next),
        };
        let answer =
            RollCallAnswer::new(&log.status().await, eras, progress, &self.keys[validator]);
        encode(&answer.expect("it is holding a roll call"))
    }

    /// Has these validators answer the roll call, and returns the log's state afterwards.
    pub async fn attend(
        &self,
        log: &Client,
        validators: Range<usize>,
        eras: &Genesis,
        next: u64,
    ) -> AnchorState {
        for validator in validators {
            if log.status().await.roll_call.is_some() {
                let answer = self.answer(log, validator, eras, next).await;
                log.roll_call(answer).await.unwrap();
            }
        }
        log.status().await.state
    }

    /// Runs the log in this process, and has every validator tell it that it lacks nothing.
    pub async fn start(&self) -> (Client, Running) {
        let (_, running) = self.start_alone().await;
        (self.client().await, running)
    }

    /// Runs the log in this process, with no validator to answer its roll call.
    pub async fn start_alone(&self) -> (Client, Running) {
        let config = self.config.clone();
        let (stop, stopped) = oneshot::channel();
        let run = async move { tidemark_anchor::run(&config, async { _ = stopped.await }).await };
        let running = Running {
            stop,
            task: tokio::spawn(run),
        };
        (self.connect().await, running)
    }

    /// The same, with the operator's word that the folder is as the log left it. The log may refuse that.
    pub async fn start_trusting_the_folder(&self) -> (Client, Running) {
        let (log, running) = self.start_alone().await;
        if let Err(error) = self.vouch(&log).await {
            assert!(error.to_string().contains("not the folder"), "{error}");
        }
        (log, running)
    }

    pub async fn vouch(&self, log: &Client) -> anyhow::Result<()> {
        self.vouch_for(log.status().await.roll_call.unwrap()).await
    }

    pub async fn vouch_for(&self, roll_call: Hash) -> anyhow::Result<()> {
        let folder = self.config.data_dir.clone();
        tokio::task::spawn_blocking(move || tidemark_anchor::vouch(&folder, roll_call)).await?
    }

    /// A client, once the log answers and has been told that it lacks nothing.
    pub async fn client(&self) -> Client {
        let log = self.connect().await;
        self.attend(&log, 0..self.keys.len(), &self.genesis, 0)
            .await;
        log
    }

    /// A client with a connection of its own, once the log answers.
    pub async fn connect(&self) -> Client {
        let http = reqwest::Client::builder()
            .no_proxy()
            .http2_prior_knowledge();
        let http = http.timeout(Duration::from_secs(120)).build().unwrap();
        let client = Client {
            http,
            url: format!("http://{}", self.config.listen),
        };
        for _ in 0..3000 {
            if client.request("/readyz").await.is_ok() {
                return client;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        panic!("the anchor log did not start");
    }
}

pub struct Running {
    stop: oneshot::Sender<()>,
    task: JoinHandle<anyhow::Result<()>>,
}

impl Running {
    pub async fn stop(self) {
        drop(self.stop);
        self.task.await.unwrap().unwrap();
    }
}

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    url: String,
}

impl Client {
    pub async fn request(&self, path: &str) -> reqwest::Result<reqwest::Response> {
        self.http.get(format!("{}{path}", self.url)).send().await
    }

    pub async fn request_encoded(&self, path: &str, accepted: &str) -> reqwest::Response {
        let request = self.http.get(format!("{}{path}", self.url));
        request
            .header("accept-encoding", accepted)
            .send()
            .await
            .unwrap()
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Problem> {
        parse(self.request(path).await.unwrap()).await.unwrap()
    }

    pub async fn status(&self) -> AnchorStatus {
        self.get("/v1/status").await.unwrap()
    }

    pub async fn next(&self) -> u64 {
        self.status().await.next.0
    }

    pub async fn roll_call(&self, answer: Vec<u8>) -> Result<AnchorStatus, Problem> {
        let request = self.http.post(format!("{}/v1/roll-call", self.url));
        parse(request.body(answer).send().await.unwrap())
            .await
            .unwrap()
    }

    /// Shows the log headers, and returns the epoch from which it wants more.
    pub async fn show(&self, headers: &[SignedHeader]) -> Option<u64> {
        let request = self.http.post(format!("{}/v1/headers", self.url));
        let reply = parse(request.body(encode(&headers)).send().await.unwrap());
        let AnchorHeadersReply { wanted, .. } = reply.await.unwrap().unwrap();
        wanted.map(|it| it.0)
    }

    /// Fails only if the log does not answer.
    pub async fn post(&self, body: Vec<u8>) -> reqwest::Result<Result<u64, Problem>> {
        let response = self
            .http
            .post(format!("{}/v1/batches", self.url))
            .body(body)
            .send()
            .await?;
        Ok(parse(response).await?.map(|AnchorReply { next }| next.0))
    }

    pub async fn rescue(&self, signed: &SignedRescue) -> Result<u64, Problem> {
        let request = self.http.post(format!("{}/v1/rescues", self.url));
        let response = request.body(serde_json::to_vec(signed).unwrap()).send();
        let reply = parse(response.await.unwrap()).await.unwrap();
        reply.map(|AnchorReply { next }| next.0)
    }

    pub async fn offer(&self, offers: &[Offer]) -> Result<u64, Problem> {
        self.post(encode(&offers)).await.unwrap()
    }
}

async fn parse<T: DeserializeOwned>(
    response: reqwest::Response,
) -> reqwest::Result<Result<T, Problem>> {
    let (status, body) = (response.status(), response.bytes().await?);
    if status.is_success() {
        return Ok(Ok(serde_json::from_slice(&body).unwrap()));
    }
    let problem: Problem = serde_json::from_slice(&body).unwrap();
    assert_eq!(problem.status, status.as_u16());
    Ok(Err(problem))
}
