//! A lying validator that runs in the test's own process. It follows the protocol, except that it
//! never offers a batch to the anchor log, and can be told to keep its signatures and its batches
//! from its peers.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::JoinHandle;

use axum::Router;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::get;
use tidemark_node::Config;
use tidemark_protocol::{
    Disk, Input, Machine, MachineStatus, Message, Now, Step, Unsynced, VERSION, Validator, Writes,
};
use tidemark_types::api::{BatchReply, State};
use tidemark_types::{Epoch, Evidence, FinalBatch};
use tokio::sync::oneshot;

use crate::rig::{Rig, VALIDATORS, until};

/// A busy mesh may sign a few batches at once, but only an outage gives it this many gaps.
const LONG_RUN: usize = 10;

pub struct Liar {
    orders: Arc<Orders>,
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

#[derive(Default)]
struct Orders {
    withholds: AtomicBool,
    /// It keeps its signatures on a long run of gaps to itself, and all else once those are final here.
    /// By then its peers have signed the gaps too, so they lack no earlier batch.
    waits_for_gaps: AtomicBool,
}

impl Liar {
    /// Takes over a validator's key, disk and ports.
    pub async fn replacing(rig: &Rig, index: u8) -> Self {
        let node = VALIDATORS[usize::from(index)];
        rig.mesh.kill(&[node]);
        let (honest, file) = (rig.config(node), rig.mesh.network.config(node));
        let config = Config {
            genesis: file.with_file_name(&honest.genesis),
            key: file.with_file_name(&honest.key),
            coin_share: file.with_file_name(&honest.coin_share),
            data_dir: file.with_file_name(&honest.data_dir),
            directory: None,
            anchor: "http://127.0.0.1:9".into(),
            ..honest
        };
        let (orders, (stop, stopped)) = (Arc::<Orders>::default(), oneshot::channel());
        let shared = orders.clone();
        let make = move |setup, recent, records| Withholder {
            validator: Validator::new(setup, recent, records),
            orders: shared.clone(),
            next_epoch: Epoch(0),
        };
        let thread = std::thread::spawn(move || {
            tidemark_node::run_machine(&config, VERSION, make, async { _ = stopped.await }).unwrap()
        });
        let is_ready = async || (rig.state(index).await? == State::Ready).then_some(());
        until("the liar to start", is_ready).await;
        Self {
            orders,
            stop,
            thread,
        }
    }

    pub fn withhold(&self) {
        self.orders.withholds.store(true, SeqCst);
    }

    pub fn withhold_from_the_next_gaps(&self) {
        self.orders.waits_for_gaps.store(true, SeqCst);
    }

    pub fn is_withholding(&self) -> bool {
        self.orders.withholds.load(SeqCst)
    }

    pub fn stop(self) {
        drop(self.stop);
        self.thread.join().unwrap();
    }
}

/// Starts a server that gives these handovers and batches, and no others. Returns its URL.
pub fn serve_only(address: SocketAddr, handovers: String, batches: Arc<[FinalBatch]>) -> String {
    let find = move |epoch: String| {
        let of = |epoch: u64| batches.iter().find(|it| it.epoch().0 == epoch);
        let batch = epoch.parse().map_or(batches.last(), of);
        batch.cloned().ok_or(StatusCode::NOT_FOUND)
    };
    let (for_header, for_bytes) = (find.clone(), find);
    let header = async move |Path(epoch)| {
        let reply = |it: FinalBatch| BatchReply::new((*it.signed).clone(), None);
        for_header(epoch).map(|it| serde_json::to_string(&reply(it)).unwrap())
    };
    let bytes = async move |Path(epoch)| for_bytes(epoch).map(|it| it.to_bytes());
    let router = Router::new()
        .route("/v1/handovers", get(handovers))
        .route("/v1/batches/{epoch}", get(header))
        .route("/v1/batches/{epoch}/binary", get(bytes));
    let listener = tidemark_http::listen(address).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (limits, never) = (Default::default(), std::future::pending());
    tokio::spawn(tidemark_http::serve(listener, router, limits, drop, never));
    url
}

struct Withholder {
    validator: Validator,
    orders: Arc<Orders>,
    /// The first epoch that was not final after the last step.
    next_epoch: Epoch,
}

/// Catches a step's writes, so that its output can be changed.
struct Pocket(Writes);

impl Disk for Pocket {
    type Error = Infallible;

    fn sync(&mut self, writes: &Writes) -> Result<(), Infallible> {
        self.0 = writes.clone();
        Ok(())
    }
}

impl Machine for Withholder {
    fn handle(&mut self, now: Now, input: Input) {
        self.validator.handle(now, input);
    }

    fn step(&mut self, now: Now) -> Step {
        let (step, mut pocket) = (self.validator.step(now), Pocket(Writes::default()));
        let Ok(mut output) = step.unsynced.sync(&mut pocket);
        let waits_for_gaps = self.orders.waits_for_gaps.load(SeqCst);
        let before = std::mem::replace(&mut self.next_epoch, self.validator.status(now).next_epoch);
        if waits_for_gaps && self.next_epoch >= before.plus(LONG_RUN as u32) {
            self.orders.withholds.store(true, SeqCst);
        }
        let withholds = self.orders.withholds.load(SeqCst);
        for envelope in &mut output.packets {
            envelope.packet.messages.retain(|message| {
                let Message::BatchSignatures(signatures) = message else {
                    return true;
                };
                !(withholds || waits_for_gaps && signatures.len() >= LONG_RUN)
            });
        }
        output.serves.retain(|_| !withholds);
        Step {
            unsynced: Unsynced::new(pocket.0, output),
            ..step
        }
    }

    fn status(&self, now: Now) -> MachineStatus {
        self.validator.status(now)
    }

    fn evidence(&self) -> Vec<Evidence> {
        self.validator.evidence()
    }
}
