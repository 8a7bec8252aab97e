//! One channel to one peer, through whatever connections come and go.
//!
//! A connection that falls silent is kept while a new one is sought, and whichever speaks first
//! wins: so a dead one is replaced as soon as the network heals, and a slow one is never given up.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidemark_types::ValidatorId;
use tokio::io::duplex;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tracing::debug;

use super::dial::Dialer;
use super::pipe::Pipe;
use super::stripes::{self, Stripes};
use super::{Arrival, Deliver, RETRY};

/// Three beats: more than a sound connection is ever quiet for.
pub const SILENCE: Duration = Duration::from_millis(1200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Down,
    Silent,
    Live,
}

pub struct Link {
    pub peer: ValidatorId,
    pub pipe: Pipe,
    pub state: watch::Sender<State>,
}

/// Where a link's connections come from. Of two validators, the lower calls the higher.
pub enum Source {
    Dial(Dialer),
    Accept(mpsc::Receiver<Stripes>),
}

impl Link {
    pub fn new(peer: ValidatorId, pipe: Pipe) -> Self {
        Self { peer, pipe, state: watch::Sender::new(State::Down) }
    }

    /// Keeps the link up for ever. All links beat together from `origin`, to share their wake-ups.
    pub async fn run(self: Arc<Self>, mut source: Source, deliver: Deliver, origin: Instant) {
        let mut stripes = self.next(&mut source).await;
        loop {
            // A peer that reconnects is sent everything again, so it may not do so at will.
            let earliest = Instant::now() + RETRY;
            self.pipe.queue.clear();
            self.state.send_replace(State::Live);
            deliver(Arrival::Connected(self.peer));

            let carry = async {
                let (near, far) = duplex(256 << 10);
                let (reader, writer) = tokio::io::split(near);
                let Err(error) = tokio::select! {
                    failed = self.pipe.read(reader, &deliver) => failed,
                    failed = self.pipe.write(writer) => failed,
                    failed = stripes::carry(stripes, far, &self.state, origin) => failed,
                    () = self.pipe.queue.overflowed() => {
                        self.pipe.traffic.overflows.inc();
                        Err(io::Error::other("its queue overflowed"))
                    }
                };
                debug!(peer = %self.peer, %error, "lost a connection");
                self.state.send_replace(State::Down);
                self.pipe.queue.clear();
                std::future::pending().await
            };
            stripes = tokio::select! {
                never = carry => never,
                fresh = async { sleep_until(earliest).await; self.next(&mut source).await } => fresh,
            };
        }
    }

    async fn next(&self, source: &mut Source) -> Stripes {
        let dialer = match source {
            Source::Dial(dialer) => dialer,
            Source::Accept(calls) => match calls.recv().await {
                Some(stripes) => return stripes,
                None => std::future::pending().await,
            },
        };
        let mut state = self.state.subscribe();
        loop {
            let _ = state.wait_for(|&state| state != State::Live).await;
            tokio::select! {
                stripes = dialer.dial() => return stripes,
                _ = state.wait_for(|&state| state == State::Live) => {}
            }
        }
    }
}
