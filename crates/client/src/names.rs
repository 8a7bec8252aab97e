//! Looks up hosts' names for the whole process, and remembers where each last led.
//!
//! A lookup takes a thread, and cannot be cancelled. So all who want one name share one lookup, which
//! has a thread of its own: silent name servers must not take those that the disk needs.

use std::collections::BTreeMap;
use std::net::{IpAddr, ToSocketAddrs};
use std::time::{Duration, Instant};
use std::{io, process, thread};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a lookup may take before a remembered answer is used.
const PATIENCE: Duration = Duration::from_millis(500);
/// The most names that are remembered, and the most that are looked up at once.
const MOST_NAMES: usize = 512;

/// Names, each with its addresses.
pub type Found = BTreeMap<String, Vec<IpAddr>>;
type Answer = watch::Receiver<Option<Result<Vec<IpAddr>, String>>>;

/// The names that this process has looked up.
pub static NAMES: Names =
    Names::new(|host| Ok((host, 0).to_socket_addrs()?.map(|it| it.ip()).collect()));

/// The type of [`NAMES`].
pub struct Names {
    ask: fn(&str) -> io::Result<Vec<IpAddr>>,
    /// The lookups under way. They go by the process too, since a fork inherits no thread.
    running: Mutex<BTreeMap<(u32, String), Answer>>,
    found: Mutex<Found>,
}

impl Names {
    const fn new(ask: fn(&str) -> io::Result<Vec<IpAddr>>) -> Self {
        Self {
            ask,
            running: Mutex::new(BTreeMap::new()),
            found: Mutex::new(BTreeMap::new()),
        }
    }

    /// A host's addresses, or its last ones while the name servers fail or hang.
    pub async fn find(&'static self, host: &str) -> io::Result<Vec<IpAddr>> {
        or_last(self.look_up(host), self.last_found(host)).await
    }

    /// What the name servers now say of a host.
    pub async fn look_up(&'static self, host: &str) -> io::Result<Vec<IpAddr>> {
        let mut answer = self.begin(host)?;
        let answer = answer.wait_for(Option::is_some).await;
        let answer = answer.map_err(io::Error::other)?.clone();
        answer.expect("it has come").map_err(io::Error::other)
    }

    /// What they last said.
    pub fn last_found(&self, host: &str) -> Option<Vec<IpAddr>> {
        self.found.lock().get(host).cloned()
    }

    /// All that is remembered.
    pub fn found(&self) -> Found {
        self.found.lock().clone()
    }

    /// Remembers a host's addresses.
    pub fn remember(&self, host: String, addresses: Vec<IpAddr>) {
        let mut found = self.found.lock();
        if found.len() >= MOST_NAMES && !found.contains_key(&host) {
            found.pop_last();
        }
        found.insert(host, addresses);
    }

    /// Blocks until no lookup is under way, unless the name servers hang. Call it before a `fork()`, since
    /// a lookup's thread takes locks, ours and the C library's, that the child would find held for ever.
    pub fn finish_lookups(&self) {
        let start = Instant::now();
        let is_idle = || {
            let running = self.running.try_lock();
            running.is_some_and(|it| it.keys().all(|key| key.0 != process::id()))
        };
        while !is_idle() && start.elapsed() < PATIENCE {
            thread::sleep(Duration::from_micros(200));
        }
    }

    fn begin(&'static self, host: &str) -> io::Result<Answer> {
        let (mut running, key) = (self.running.lock(), (process::id(), host.to_owned()));
        if let Some(answer) = running.get(&key) {
            return Ok(answer.clone());
        }
        if running.len() >= MOST_NAMES {
            return Err(io::Error::other("too many names await the name servers"));
        }
        let ((tell, answer), own) = (watch::channel(None), key.clone());
        thread::Builder::new()
            .name("lookup".into())
            .spawn(move || {
                let found = (self.ask)(&own.1).map_err(|it| it.to_string());
                if let Ok(addresses) = &found {
                    self.remember(own.1.clone(), addresses.clone());
                }
                self.running.lock().remove(&own);
                tell.send_replace(Some(found));
            })?;
        running.insert(key, answer.clone());
        Ok(answer)
    }
}

/// What a lookup gives, or else the `last` answer if it fails or is slow.
pub async fn or_last<T>(
    lookup: impl Future<Output = io::Result<T>>,
    last: Option<T>,
) -> io::Result<T> {
    let Some(last) = last else {
        return lookup.await;
    };
    let fresh = timeout(PATIENCE, lookup).await;
    Ok(fresh.ok().and_then(Result::ok).unwrap_or(last))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

    use futures_util::FutureExt;

    use super::*;

    fn at(last: u8) -> Vec<IpAddr> {
        vec![[127, 0, 0, last].into()]
    }

    #[tokio::test]
    async fn callers_who_give_up_on_silent_name_servers_leave_one_lookup_between_them() {
        static SILENCE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        static ASKED: AtomicU8 = AtomicU8::new(0);
        static NAMES: Names = Names::new(|_| {
            ASKED.fetch_add(1, SeqCst);
            drop(SILENCE.blocking_lock());
            Ok(at(2))
        });
        let silence = SILENCE.lock().await;
        for _ in 0..100 {
            assert!(NAMES.find("ash").now_or_never().is_none());
        }
        NAMES.remember("ash".into(), at(1));
        assert_eq!(NAMES.find("ash").await.unwrap(), at(1));
        let (found, ()) = tokio::join!(biased; NAMES.look_up("ash"), async { drop(silence) });
        assert_eq!((found.unwrap(), ASKED.load(SeqCst)), (at(2), 1));
    }

    #[tokio::test]
    async fn a_name_that_cannot_be_looked_up_leads_where_it_last_did() {
        static PLACE: AtomicU8 = AtomicU8::new(0);
        static NAMES: Names = Names::new(|_| match PLACE.swap(0, SeqCst) {
            0 => Err(io::Error::other("no name server")),
            place => Ok(at(place)),
        });
        assert!(NAMES.find("ash").await.is_err());
        for place in [1, 2] {
            PLACE.store(place, SeqCst);
            assert_eq!(NAMES.look_up("ash").await.unwrap(), at(place));
            assert_eq!(NAMES.find("ash").await.unwrap(), at(place));
        }
    }

    #[test]
    fn a_fork_can_wait_for_the_lookups_that_are_under_way() {
        static NAMES: Names = Names::new(|_| {
            thread::sleep(PATIENCE / 10);
            Ok(Vec::new())
        });
        let start = Instant::now();
        NAMES.begin("slow.test").unwrap();
        NAMES.finish_lookups();
        // On a starved machine the lookup may outlast the wait.
        assert!(NAMES.last_found("slow.test").is_some() || start.elapsed() >= PATIENCE);
    }
}
