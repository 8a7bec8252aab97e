//! Tells a validator of eras that it has missed, so that it can take its seat.
//!
//! A validator that slept through a handover, or lost its disk, has no links in the present era, and
//! may know none of its committee. So its peers call it outside any era. It tells the caller the
//! newest era that it knows, and the caller sends the news from there on.
//!
//! Anyone may call, since the news proves itself. A caller whose key we do not know is heard only if
//! its news proves an era that is new to us. That check costs little more than its handshake did, so
//! strangers are never kept waiting, and cannot form a queue before a newcomer. Those who are heard
//! take turns.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use quinn::{ClientConfig, Connection, Endpoint};
use tidemark_types::{Genesis, News, PublicKey, Teller, decode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use super::badge::Inlet;
use super::leash::Leashed;
use super::tls::Tls;
use super::{quic, tls};
use crate::timers::{HANDSHAKE, INTRODUCTION_GAP, RINGING};

/// The most bytes of news in one introduction. Two of the largest handovers fit.
pub const MOST_NEWS: usize = 128 << 10;

/// The process to which others introduce themselves. No method may block.
pub trait Host: Send + Sync + 'static {
    /// The newest era that it knows of.
    fn newest_era(&self) -> u64;
    /// The genesis, with every era that it knows of by now.
    fn eras(&self) -> Arc<Genesis>;
    /// Takes in news from anyone, not yet decoded.
    fn hear(&self, news: &[u8]);

    /// Whether some news has a handover that is new, and properly signed. That does not yet make a
    /// rescue believed.
    fn is_proved(&self, news: &[u8]) -> bool {
        proves_an_era(&self.eras(), news)
    }
}

pub(super) fn proves_an_era(known: &Genesis, news: &[u8]) -> bool {
    let believe = |news: News| known.clone().believe(&news.handovers, Teller::Log);
    decode(news).is_ok_and(|news| !believe(news).is_empty())
}

/// Introductions wait for this in the order in which they came.
type Line = tokio::sync::Mutex<()>;

pub struct Introductions {
    pub(super) protocol: Vec<u8>,
    pub(super) client: ClientConfig,
    host: Box<dyn Host>,
    /// The addresses that we are calling.
    calling: Mutex<HashSet<String>>,
    /// The line for the check of strangers' news.
    pub(super) line: Line,
    /// A line for each caller that is a validator in some era that we know, and one for the rest.
    known: Mutex<HashMap<Option<PublicKey>, Arc<Line>>>,
    /// The line that holds one introduction from each of those.
    known_line: Line,
}

impl Introductions {
    pub(super) fn new(genesis: &Genesis, tls: &Tls, host: impl Host) -> Self {
        let protocol = tls::introductions_in(genesis);
        Self {
            client: quic::client(tls, protocol.clone()),
            protocol,
            host: Box::new(host),
            calling: Mutex::default(),
            line: Line::default(),
            known: Mutex::default(),
            known_line: Line::default(),
        }
    }

    /// Calls an inlet's peer at a `host:port` once, unless such a call is under way, and sends it the
    /// news after its newest era. The news is public, so it does not matter whose key answers.
    pub async fn send_by(
        &self,
        inlet: &Inlet,
        to: &str,
        news_after: impl FnOnce(u64) -> Vec<u8>,
    ) -> io::Result<()> {
        self.send_with(
            (&inlet.endpoint, &inlet.badged(&self.client)),
            to,
            news_after,
        )
        .await
    }

    pub(super) async fn send_with(
        &self,
        from: (&Endpoint, &ClientConfig),
        to: &str,
        news_after: impl FnOnce(u64) -> Vec<u8>,
    ) -> io::Result<()> {
        if !self.calling.lock().insert(to.to_owned()) {
            return Ok(());
        }
        let outcome = Self::call(from, to, news_after).await;
        self.calling.lock().remove(to);
        outcome
    }

    async fn call(
        (endpoint, client): (&Endpoint, &ClientConfig),
        to: &str,
        news_after: impl FnOnce(u64) -> Vec<u8>,
    ) -> io::Result<()> {
        let address = quic::find(endpoint, to, rand::random::<u8>().into()).await?;
        let connection = timeout(RINGING, quic::call(endpoint, client, address)).await??;
        let introduction = async {
            let (mut writer, mut reader) = connection.open_bi().await?;
            // QUIC announces a stream only with its first byte.
            writer.write_u8(0).await?;
            let news = news_after(reader.read_u64_le().await?);
            writer.write_all(&news).await?;
            writer.finish()?;
            // It hangs up once it has read everything.
            connection.closed().await;
            Ok(())
        };
        timeout(HANDSHAKE, introduction).await?
    }

    pub(super) fn is_meant_by(&self, call: &Connection) -> bool {
        quic::protocol_of(call).as_ref() == Some(&self.protocol)
    }

    /// Reads a caller's news, and passes it on in its turn.
    pub(super) async fn receive(&self, connection: Leashed) -> io::Result<()> {
        let (mut writer, mut reader) = connection.accept_bi().await?;
        reader.read_u8().await?;
        writer.write_u64_le(self.host.newest_era()).await?;
        let mut news = Vec::new();
        reader.take(MOST_NEWS as u64).read_to_end(&mut news).await?;
        let known = tls::key_of(&connection).filter(|key| self.knows(key));
        connection.close(0u8.into(), b"");
        drop((writer, connection));

        if known.is_none() {
            // One check at a time, so that the links have the thread between any two.
            let _turn = self.line.lock().await;
            yield_now().await;
            if !self.host.is_proved(&news) {
                return Err(io::Error::other("its news proves no era"));
            }
        }
        let own = self.known.lock().entry(known).or_default().clone();
        let _turn = (own.lock().await, self.known_line.lock().await);
        // The pause comes first, so that a caller cannot skip it by being evicted.
        sleep(INTRODUCTION_GAP).await;
        self.host.hear(&news);
        Ok(())
    }

    fn knows(&self, key: &PublicKey) -> bool {
        let genesis = self.host.eras();
        let mut eras = genesis.eras().iter();
        eras.any(|era| era.membership.validator_with(key).is_some())
    }
}
