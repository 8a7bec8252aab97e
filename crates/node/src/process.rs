//! Runs what a validator and an observer have in common: the driver, the API, the protocol's
//! queries and the upkeep of the data folder.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{future, io, thread};

use anyhow::{Result, anyhow};
use rustix::process::{getpriority_process, setpriority_process};
use tidemark_client::Server;
use tidemark_history::attesting::attest;
use tidemark_http::{Ports, TlsSettings};
use tidemark_protocol::{Machine, MakeSeat, ProcessSetup, Seats};
use tidemark_store::Folder;
use tidemark_types::api::Addresses;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::driver::{Ending, Exits, drive};
use crate::keys::KeyFolder;
use crate::outbox::{Outbox, nap};
use crate::outlining::fetch_outlines;
use crate::queries::Queries;
use crate::reclaiming::reclaim_entries;
use crate::redeeming::{keep_listings, post_kept_parcels};
use crate::timers::API_SHUTDOWN;
use crate::upgrade::exec::{exec, own_file};
use crate::upgrade::upgrader::Upgrader;
use crate::{Handle, api, upkeep};

/// How many runs of old batches may wait for the disk.
const WAITING_RUNS: usize = 8;

/// How far the API's threads give way to voting when the processor is full. They then get two
/// thirds as much time as any other thread. With less, they could not refuse what an overload has left
/// in the sockets. See journal/unread-overload.md.
const API_NICENESS: i32 = 2;

/// The threads for input and output. Clients have threads of their own, so that no flood of them
/// can delay a vote.
pub struct Runtimes {
    /// It runs on the thread that calls [`Process::run`].
    pub network: Runtime,
    clients: Runtime,
}

impl Runtimes {
    pub fn new(api_threads: usize) -> io::Result<Self> {
        let (mut network, mut clients) =
            (Builder::new_current_thread(), Builder::new_multi_thread());
        clients.worker_threads(api_threads).thread_name("api");
        // On Linux this sets one thread's priority. Lowering it needs no privilege.
        let nice = getpriority_process(None)? + API_NICENESS;
        clients.on_thread_start(move || {
            if let Err(error) = setpriority_process(None, nice) {
                warn!(%error, "the API will compete with voting for the processor");
            }
        });
        Ok(Self {
            network: network.on_thread_park(nap).enable_all().build()?,
            clients: clients.enable_all().build()?,
        })
    }

    /// Opens the API's ports.
    pub fn listen(
        &self,
        plain: SocketAddr,
        setting: &str,
        tls: Option<&TlsSettings>,
    ) -> Result<Ports> {
        let _entered = self.clients.enter();
        Ports::open(plain, setting, tls)
    }
}

/// A process whose ports and data folder are open.
pub struct Process {
    pub runtimes: Runtimes,
    pub folder: Folder,
    pub handle: Handle,
    pub setup: ProcessSetup,
    pub make: MakeSeat<Box<dyn Machine>>,
    /// The links to peers. An observer has none.
    pub outbox: Option<Outbox>,
    pub key_folder: Option<Arc<KeyFolder>>,
    pub upgrader: Option<Upgrader>,
    pub log: Server,
    pub api_ports: Ports,
    /// The URLs that the API publishes.
    pub published: Option<Addresses>,
    /// The keys that the API vouches for.
    pub gateways: Vec<tidemark_types::PublicKey>,
}

impl Process {
    /// Runs until `stop` resolves or the disk fails. After a rescue, or for an upgrade, it starts the
    /// program afresh.
    pub fn run(self, stop: impl Future<Output = ()>) -> Result<()> {
        let (Runtimes { network, clients }, handle) = (self.runtimes, &self.handle);
        let (setup, make, folder) = (self.setup, self.make, &self.folder);
        let (threads, urls) = (setup.workers, setup.history.founders.clone());
        let (serving, stop_serving) = oneshot::channel::<()>();
        let api = clients.spawn(api::serve(
            self.api_ports,
            handle.clone(),
            self.published,
            setup.key.clone(),
            self.gateways,
            threads,
            async { _ = stop_serving.await },
        ));
        network.spawn(crate::names::keep(folder.path()));
        network.spawn(reclaim_entries(
            handle.history.clone(),
            setup.history.clone(),
        ));
        if let Some(keys) = &self.key_folder {
            network.spawn(crate::recent_entries::keep(
                handle.clone(),
                keys.batches.clone(),
            ));
        }
        // A process starts afresh when it learns of a rescue.
        if setup.genesis.redeemable_restarts().next().is_some() {
            network.spawn(keep_listings(handle.clone(), setup.history.clone()));
            network.spawn(post_kept_parcels(handle.clone(), urls.clone()));
        }
        network.spawn(fetch_outlines(
            handle.clone(),
            self.log.clone(),
            setup.history.clone(),
        ));
        network.spawn(handle.history.clone().confirm_with(self.log.clone()));
        let attesting = attest(
            handle,
            self.key_folder.clone().map(|it| it as _),
            urls.clone(),
            self.log.clone(),
            setup.history.without_entries,
        );
        let (old_batches, fetched) = mpsc::channel(WAITING_RUNS);
        let exits = Exits {
            outbox: self.outbox,
            key_folder: self.key_folder,
            queries: Queries::new(
                handle.clone(),
                network.handle().clone(),
                self.log,
                setup.history.observers.clone(),
            ),
            old_batches,
        };

        let outcome = thread::scope(|scope| {
            let (driving, driver_ended) = oneshot::channel();
            let driver = thread::Builder::new().name("driver".into());
            let driver = driver.spawn_scoped(scope, || {
                let make = |recent, records| Seats::new(setup, recent, records, make);
                _ = driving.send(drive(folder, handle, &exits, threads, make)?);
                anyhow::Ok(())
            })?;
            let kept_up = network.block_on(async {
                let upkeep = upkeep::keep_up(handle.clone(), folder.path().into(), fetched);
                let switch = async {
                    match self.upgrader {
                        Some(upgrader) => upgrader.watch(handle, folder, &urls).await,
                        None => future::pending().await,
                    }
                };
                let mut switched = Ok(());
                let driver_ended = async {
                    tokio::select! {
                        ending = driver_ended => return ending,
                        outcome = switch => switched = outcome,
                    }
                    Ok(Ending::MustRestart)
                };
                tokio::select! {
                    ending = until_ended(stop, driver_ended) => switched.and_then(|()| match ending {
                        Ending::Stopped => Ok(()),
                        Ending::MustRestart => Err(start_afresh()),
                    }),
                    error = upkeep => Err(error.into()),
                    error = attesting => Err(error.into()),
                }
            });
            handle.inbox.close();
            // A name lookup cannot be interrupted, and is not worth waiting for.
            network.shutdown_background();
            driver
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            kept_up
        });

        // The clients that were waiting have been refused by now. Let the API send them those
        // replies before it stops.
        drop(serving);
        clients.block_on(api)?;
        clients.shutdown_timeout(API_SHUTDOWN);
        outcome
    }
}

/// Waits until the process is told to stop, or the driver ends. The program that replaces this one
/// would know nothing of a signal, so one last look for it comes before a restart.
async fn until_ended(
    stop: impl Future<Output = ()>,
    driver: impl Future<Output = Result<Ending, oneshot::error::RecvError>>,
) -> Ending {
    let ended = async {
        let ending = driver.await.unwrap_or(Ending::Stopped);
        sleep(Duration::from_millis(1)).await;
        ending
    };
    tokio::select! {
        biased;
        () = stop => {
            info!("stopping");
            Ending::Stopped
        }
        ending = ended => ending,
    }
}

/// Replaces this process with a new run of the same command, and returns only if that fails. To the
/// disk and to the peers, that is the same as a crash and a restart.
fn start_afresh() -> anyhow::Error {
    info!("starting afresh");
    let error = exec(own_file());
    anyhow!("cannot start afresh ({error}): start it again by hand")
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    use super::*;

    #[test]
    fn the_apis_threads_give_way_to_voting() {
        let nice = || getpriority_process(None).unwrap();
        let (before, clients) = (nice(), Runtimes::new(1).unwrap().clients);
        let api = clients.block_on(clients.spawn(async move { nice() }));
        assert_eq!(api.unwrap(), (before + API_NICENESS).min(19));
        assert_eq!(nice(), before);
    }

    #[tokio::test]
    async fn a_process_that_is_told_to_stop_does_not_start_afresh_for_a_rescue() {
        let (driving, driver) = oneshot::channel();
        _ = driving.send(Ending::MustRestart);
        let ending = until_ended(tokio::task::yield_now(), driver).await;
        assert!(matches!(ending, Ending::Stopped));
    }

    /// The test runs a copy of its program, which deletes its own file and starts afresh.
    #[test]
    fn a_process_starts_afresh_although_its_file_has_gone() {
        const FILE: &str = "TIDEMARK_TEST_FILE";
        if let Some(file) = env::var_os(FILE) {
            if std::fs::remove_file(file).is_ok() {
                panic!("{}", start_afresh());
            }
            return;
        }
        let folder = tempfile::TempDir::new().unwrap();
        let (program, file) = (env::current_exe().unwrap(), folder.path().join("program"));
        // A file that this process had written could be busy, if another test forked meanwhile.
        let copied = Command::new("cp").args([&program, &file]).status();
        assert!(copied.unwrap().success());
        let mut copy = Command::new(&file);
        copy.arg("starts_afresh_although_its_file_has_gone");
        let output = copy.env(FILE, &file).output().unwrap();
        assert!(output.status.success() && !file.exists(), "{output:?}");
    }

    /// A copy of this test is told to stop after its last look for the signal, and then replaces itself
    /// with `echo`.
    #[tokio::test]
    async fn nor_does_one_that_is_told_at_the_last_instant() {
        const NAME: &str = "nor_does_one_that_is_told_at_the_last_instant";
        if env::var_os("TIDEMARK_TEST_COPY").is_some() {
            use tokio::signal::unix::{SignalKind, signal};
            let mut handled = signal(SignalKind::terminate()).unwrap();
            until_ended(crate::terminated(), async { Ok(Ending::MustRestart) }).await;
            let kill = format!("kill -TERM {}", std::process::id());
            Command::new("sh").args(["-c", &kill]).status().unwrap();
            // A signal that no thread had taken yet would outlast the `exec`, and end `echo`.
            _ = tokio::time::timeout(Duration::from_secs(60), handled.recv()).await;
            panic!("{}", exec("/bin/echo".into()));
        }
        let mut copy = Command::new(env::current_exe().unwrap());
        let copy = copy.args([NAME, "--skip=echoed"]);
        let output = copy.env("TIDEMARK_TEST_COPY", "1").output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(!said.contains("--skip=echoed"), "it started afresh");
        assert!(output.status.success(), "{output:?}");
    }

    /// A copy of this test starts afresh, and then gets the signal before it has any handler.
    #[test]
    fn a_process_that_has_just_started_afresh_survives_a_hangup_and_hears_later_ones() {
        use nix::sys::signal::{SigSet, Signal::SIGHUP, raise};
        const FILE: &str = "TIDEMARK_TEST_FILE";
        if let Some(file) = env::var_os(FILE) {
            if std::fs::remove_file(file).is_ok() {
                panic!("{}", start_afresh());
            }
            raise(SIGHUP).unwrap();
            crate::survive_hangups().unwrap();
            assert!(!SigSet::thread_get_mask().unwrap().contains(SIGHUP));
            return;
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut copy = Command::new(env::current_exe().unwrap());
        copy.arg("has_just_started_afresh_survives_a_hangup");
        let output = copy.env(FILE, file.path()).output().unwrap();
        assert!(
            output.status.success() && !file.path().exists(),
            "{output:?}"
        );
    }

    /// The test runs a copy of itself, whose `exec` fails. That leaves it as its other threads are
    /// just before an `exec` succeeds.
    #[test]
    fn a_process_that_is_starting_afresh_does_not_die_of_a_broken_pipe() {
        use std::io::Write;
        if env::var_os("TIDEMARK_TEST_COPY").is_some() {
            exec("/nonexistent".into());
            let mut writer = io::pipe().unwrap().1;
            _ = writer.write_all(b"nobody reads this");
            std::process::exit(0);
        }
        let mut copy = Command::new(env::current_exe().unwrap());
        copy.arg("is_starting_afresh_does_not_die_of_a_broken_pipe");
        let status = copy.env("TIDEMARK_TEST_COPY", "1").output().unwrap().status;
        assert!(status.code().is_some(), "it died of a signal: {status}");
    }
}
