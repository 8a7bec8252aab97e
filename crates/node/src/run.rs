//! Starts a validator process and stops it. This module reads the keys, opens the ports and the
//! data folder, and starts the threads for the network, the API and the driver.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::num::NonZero;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tidemark_client::{Directory, Server};
use tidemark_protocol::{
    Machine, MakeSeat, ProcessSetup, Record, Seats, Setup, Tuning, VERSION, Validator,
};
use tidemark_types::FinalBatch;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot};
use tracing::info;

use crate::disk::{self, Writer};
use crate::driver::drive;
use crate::follower::follow;
use crate::identity::{Identity, read_shares};
use crate::outbox::{Outbox, nap};
use crate::peers::Switchboard;
use crate::report::Report;
use crate::{Config, Handle, anchoring, api, mender, upkeep};

/// The most worker threads that are used by default. More would only add wake-ups.
const MAX_THREADS: usize = 4;

/// Marks a data folder as belonging to a validator that has never run. Without this mark, an empty
/// folder is taken for a lost disk, and the validator recovers before it takes part.
pub fn init(config: &Config) -> Result<()> {
    let identity = Identity::read(config)?;
    let (folder, history) = disk::open(config, &identity.genesis, identity.key.public())?;
    let (mut writer, records) = Writer::open(&folder, history.clone())?;
    ensure!(
        records.is_empty() && history.next().0 == 0,
        "the data folder {} has been initialised or used already: just start the validator",
        config.data_dir.display()
    );
    Ok(writer.write(Record::first_start())?)
}

/// Runs a validator until it is told to stop, or its disk fails.
pub fn run(config: &Config) -> Result<()> {
    run_machine(config, VERSION, Validator::new, terminated())
}

/// Resolves on SIGTERM or SIGINT.
pub async fn terminated() {
    let listen = |kind| signal(kind).expect("these signals can be caught");
    let (mut term, mut int) = (
        listen(SignalKind::terminate()),
        listen(SignalKind::interrupt()),
    );
    tokio::select! {
        _ = term.recv() => {}
        _ = int.recv() => {}
    }
}

/// Runs a validator process until `stop` resolves. For each seat, `make` builds the state machine
/// from the last batches and that seat's records. `version` is the newest protocol version that
/// those machines support. This function blocks, and the calling thread handles the peer
/// connections.
pub fn run_machine<M: Machine + 'static>(
    config: &Config,
    version: u32,
    mut make: impl FnMut(Setup, Vec<Arc<FinalBatch>>, Vec<Record>) -> M + Send + 'static,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let cores = || {
        thread::available_parallelism()
            .map_or(1, NonZero::get)
            .min(MAX_THREADS)
    };
    let threads = config.threads.unwrap_or_else(cores).max(1);
    // Clients have threads of their own, so that no flood of them can delay a vote.
    let network = Builder::new_current_thread()
        .on_thread_park(nap)
        .enable_all()
        .build()?;
    let mut clients = Builder::new_multi_thread();
    let clients = clients
        .worker_threads(threads.div_ceil(2))
        .thread_name("api")
        .enable_all()
        .build()?;

    // Every check that can fail comes before the first write, so a bad configuration leaves the
    // disk untouched.
    let directory = config
        .directory
        .as_deref()
        .map(Directory::load)
        .transpose()?;
    let founders = directory
        .iter()
        .flat_map(|it| it.validators.clone())
        .collect();
    let published = directory.map(Into::into);
    let identity = Identity::read(config)?;
    let Identity { genesis, key } = &identity;
    if !config.data_dir.exists() {
        identity.check_addresses(config, genesis)?;
    }
    let anchor_log = Server::at(&config.anchor)?;
    // Amendments get their own connection to the anchor log, so that a large one cannot hold up a
    // batch.
    let amendments_log = Server::at(&config.anchor)?;
    let peer_port = listen(UdpSocket::bind, config.peer_listen, "peer_listen")?;
    let api_port = clients
        .block_on(async { listen(tidemark_http::listen, config.api_listen, "api_listen") })?;
    let (folder, history) = disk::open(config, genesis, key.public())?;
    identity.check_addresses(config, &history.genesis())?;
    info!(key = %key.public(), genesis = %genesis.hash(), next = %history.next(), "starting");

    let report = Arc::new(Report::new(history.genesis(), Some(key.public()), version));
    let handle = Handle {
        inbox: Arc::default(),
        history: history.clone(),
        report: report.clone(),
    };
    let (outbox, mending) = network.block_on(async {
        tokio::spawn(anchoring::fill(
            anchor_log.clone(),
            history.clone(),
            report.clone(),
        ));
        tokio::spawn(anchoring::fill_amendments(amendments_log, history.clone()));
        tokio::spawn(report.clone().warn_until_connected());
        let (to_mender, copies) = mpsc::channel(2 * mender::AT_ONCE);
        let outbox = Outbox::start(
            Switchboard::start(key, peer_port)?,
            &handle,
            config,
            to_mender,
        );
        io::Result::Ok((
            outbox,
            mender::mend(handle.clone(), anchor_log.clone(), copies),
        ))
    })?;
    let following = follow(handle.clone(), config.clone(), anchor_log, founders);
    let (serving, stop_serving) = oneshot::channel::<()>();
    let stop_serving = async { _ = stop_serving.await };
    let api = clients.spawn(api::serve(
        api_port,
        handle.clone(),
        published,
        threads,
        stop_serving,
    ));

    let outcome = thread::scope(|scope| {
        let (driving, driver_ended) = oneshot::channel::<()>();
        let driver = thread::Builder::new()
            .name("driver".into())
            .spawn_scoped(scope, || {
                let _driving = driving;
                let setup = ProcessSetup {
                    genesis: history.genesis(),
                    key: key.clone(),
                    shares: read_shares(config),
                    version,
                    nonce: rand::random(),
                    workers: threads,
                    tuning: Tuning::default(),
                };
                let seat: MakeSeat<Box<dyn Machine>> =
                    Box::new(move |setup, recent, records| Box::new(make(setup, recent, records)));
                let make = |recent, records| Seats::new(setup, recent, records, seat);
                drive(&folder, &handle, &outbox, threads, make)
            })?;
        let mended = network.block_on(async {
            tokio::select! {
                () = stop => info!("stopping"),
                _ = driver_ended => {}
                error = mending => return Err(error),
                error = following => return Err(error),
                error = upkeep::keep_up(handle.clone(), config.data_dir.clone()) => return Err(error),
            }
            Ok(())
        });
        handle.inbox.close();
        // A name lookup cannot be interrupted, and is not worth waiting for.
        network.shutdown_background();
        driver
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        Ok(mended?)
    });

    // The clients that were waiting have been refused by now. Let the API send them those replies
    // before it stops.
    drop(serving);
    clients.block_on(api)?;
    clients.shutdown_timeout(Duration::from_secs(1));
    outcome
}

pub fn listen<S>(
    bind: fn(SocketAddr) -> io::Result<S>,
    address: SocketAddr,
    setting: &str,
) -> Result<S> {
    bind(address).map_err(|error| {
        anyhow!("cannot listen on {address} ({error}): free that port, or change `{setting}`")
    })
}
