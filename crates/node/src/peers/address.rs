//! A peer's `host:port`, and where it last led. While the name servers fail or hang, the peer is
//! called where it last answered, so a mesh does not need them to heal.

use std::io;
use std::net::SocketAddr;

use tidemark_client::names::or_last;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::timers::LOOKUP_RETRY;

pub struct Address {
    pub name: String,
    answered: parking_lot::Mutex<Option<SocketAddr>>,
    found: parking_lot::Mutex<Option<SocketAddr>>,
    lookups: tokio::sync::Mutex<Lookups>,
}

#[derive(Default)]
struct Lookups {
    /// A lookup takes a thread and cannot be cancelled, so a slow one is left for a later call.
    running: Option<JoinHandle<io::Result<SocketAddr>>>,
    has_failed: bool,
}

impl From<&String> for Address {
    fn from(name: &String) -> Self {
        Self {
            name: name.clone(),
            answered: Default::default(),
            found: Default::default(),
            lookups: Default::default(),
        }
    }
}

impl Address {
    pub fn answered_at(&self, address: SocketAddr) {
        *self.answered.lock() = Some(address);
    }

    /// Notes where the name last led, which serves until the peer has answered somewhere.
    pub fn found_at(&self, address: Option<SocketAddr>) {
        *self.found.lock() = address;
    }

    /// Where to call. `lookup` is run unless an earlier one is still running.
    pub async fn resolve(
        &self,
        lookup: impl Future<Output = io::Result<SocketAddr>> + Send + 'static,
    ) -> io::Result<SocketAddr> {
        let last = self.answered.lock().or(*self.found.lock());
        or_last(self.look_up(lookup), last).await
    }

    async fn look_up(
        &self,
        lookup: impl Future<Output = io::Result<SocketAddr>> + Send + 'static,
    ) -> io::Result<SocketAddr> {
        let mut lookups = self.lookups.lock().await;
        let had_failed = lookups.has_failed;
        let start = || {
            tokio::spawn(async move {
                if had_failed {
                    sleep(LOOKUP_RETRY).await;
                }
                lookup.await
            })
        };
        let found = lookups.running.get_or_insert_with(start).await;
        lookups.running = None;
        let (found, address) = (found?, &self.name);
        lookups.has_failed = found.is_err();
        match &found {
            Err(error) if !had_failed => {
                warn!(address, %error, "cannot look up a peer's address: check it, and your name servers")
            }
            Ok(_) if had_failed => info!(address, "a peer's address can be looked up again"),
            _ => {}
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::time::Instant;

    use super::*;

    fn at(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    async fn fail() -> io::Result<SocketAddr> {
        Err(io::Error::other("no name server"))
    }

    #[tokio::test(start_paused = true)]
    async fn while_lookups_fail_they_pause_and_the_peer_is_called_where_it_last_answered() {
        let (address, start) = (Address::from(&"ash:1".into()), Instant::now());
        for _ in 0..3 {
            assert!(address.resolve(fail()).await.is_err());
        }
        assert!(start.elapsed() >= 2 * LOOKUP_RETRY);
        address.answered_at(at(1));
        for _ in 0..5 {
            assert_eq!(address.resolve(fail()).await.unwrap(), at(1));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_lookup_holds_up_no_call_and_still_finds_a_peer_that_has_moved() {
        let address = Address::from(&"ash:1".into());
        address.answered_at(at(1));
        let slow = async {
            sleep(10 * LOOKUP_RETRY).await;
            Ok(at(2))
        };
        assert_eq!(address.resolve(slow).await.unwrap(), at(1));
        sleep(10 * LOOKUP_RETRY).await;
        assert_eq!(address.resolve(pending()).await.unwrap(), at(2));
        assert_eq!(address.resolve(ready(Ok(at(3)))).await.unwrap(), at(3));
    }
}
