//! Calling a peer until it answers.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::try_join_all;
use tidemark_protocol::Channel;
use tidemark_types::ValidatorId;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{debug, warn};

use super::stripes::{self, Stripes};
use super::tls::{Stream, Tls};
use super::{HANDSHAKE, RETRY};

/// Enough for a handshake's two round trips between any two places on Earth.
const BRIEF: Duration = Duration::from_millis(800);

pub struct Dialer {
    pub tls: Arc<Tls>,
    pub address: String,
    pub peer: ValidatorId,
    pub channel: Channel,
    /// Whether the operator has been told that something else answers at this address.
    pub warned: AtomicBool,
}

impl Dialer {
    /// A call made into a partition backs off for many seconds, so brief calls are needed to notice
    /// a heal at once; on a very slow path only a patient one can succeed. The two race.
    pub async fn dial(&self) -> Stripes {
        loop {
            let mut stripes = tokio::select! {
                stripes = self.persist(HANDSHAKE) => stripes,
                stripes = async { sleep(BRIEF).await; self.persist(BRIEF).await } => stripes,
            };
            // Only the winner speaks, and the other side adopts a connection only once it has.
            let bundle: u64 = rand::random();
            let speeches: Vec<_> = stripes.iter_mut().map(|stream| speak(stream, bundle)).collect();
            if try_join_all(speeches).await.is_ok() {
                self.warned.store(false, Ordering::Relaxed);
                return stripes;
            }
            sleep(RETRY).await;
        }
    }

    async fn persist(&self, patience: Duration) -> Stripes {
        let Self { address, peer, .. } = self;
        let mut attempt = 0;
        loop {
            let next = Instant::now() + RETRY;
            match self.call(attempt, patience).await {
                Ok(stripes) => return stripes,
                Err(error)
                    if error.kind() == io::ErrorKind::InvalidData
                        && !self.warned.swap(true, Ordering::Relaxed) =>
                {
                    warn!(%peer, address, %error, "what answers at a peer's address has another key, genesis or version");
                }
                Err(error) => debug!(%peer, address, %error, "a call to a peer failed"),
            }
            sleep_until(next).await;
            attempt += 1;
        }
    }

    /// Looks the host up afresh, and takes its addresses in turn.
    async fn call(&self, attempt: usize, patience: Duration) -> io::Result<Stripes> {
        let found: Vec<_> = lookup_host(&self.address).await?.collect();
        let turn = attempt.checked_rem(found.len()).ok_or(io::ErrorKind::NotFound)?;
        let call = |_| async {
            self.tls.connect(TcpStream::connect(found[turn]).await?, self.peer, self.channel).await
        };
        timeout(patience, try_join_all((0..stripes::count(self.channel)).map(call))).await?
    }
}

/// Tells the other side which connections belong together.
async fn speak(stream: &mut Stream, bundle: u64) -> io::Result<()> {
    stream.write_u64_le(bundle).await?;
    stream.flush().await
}
