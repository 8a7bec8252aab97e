//! Tells a validator of eras that it has missed, so that it can take its seat.
//!
//! A validator that slept through a handover, or lost its disk, has no links in the present era, and
//! may know none of its committee. So its peers call it outside any era. It tells the caller the
//! newest era that it knows, and the caller sends the news from there on.
//!
//! Anyone may call, since the news proves itself. So each introduction is small, and waits in one of
//! the [`SLOTS`] for its turn to be checked. The callers' addresses take turns, so a flood from one
//! address delays the others by only one turn. Callers whose keys we know take turns among themselves,
//! so they do not wait behind strangers, however many addresses those have.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use quinn::{ClientConfig, Connection, Endpoint};
use tidemark_types::{Genesis, PublicKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::leash::Leashed;
use super::listen::{Line, SLOTS};
use super::tls::Tls;
use super::{quic, tls};
use crate::timers::{HANDSHAKE, INTRODUCTION_GAP, RINGING};

/// The most bytes of news in one introduction. Two of the largest handovers fit.
pub const MOST_NEWS: usize = 128 << 10;
// Even if every slot has a caller from another address, the last has its turn before it times out.
const _: () = assert!(INTRODUCTION_GAP.as_millis() * (SLOTS as u128) < HANDSHAKE.as_millis());

/// The process to which others introduce themselves. No method may block.
pub trait Host: Send + Sync + 'static {
    /// The newest era that it knows of.
    fn newest_era(&self) -> u64;
    /// The genesis, with every era that it knows of by now.
    fn eras(&self) -> Arc<Genesis>;
    /// Takes in news from anyone, not yet decoded.
    fn hear(&self, news: &[u8]);
}

pub struct Introductions {
    pub(super) protocol: Vec<u8>,
    endpoint: Endpoint,
    client: ClientConfig,
    host: Box<dyn Host>,
    /// The addresses that we are calling.
    calling: Mutex<HashSet<String>>,
    /// The line of addresses, which holds one introduction from each.
    pub(super) line: Line,
    /// A line for each caller that is a validator in some era that we know.
    known: Mutex<HashMap<PublicKey, Arc<Line>>>,
    /// The line of those validators, which holds one introduction from each.
    known_line: Line,
}

impl Introductions {
    pub(super) fn new(endpoint: Endpoint, genesis: &Genesis, tls: &Tls, host: impl Host) -> Self {
        let protocol = tls::introductions_in(genesis);
        Self {
            client: quic::client(tls, protocol.clone()),
            protocol,
            endpoint,
            host: Box::new(host),
            calling: Mutex::default(),
            line: Line::default(),
            known: Mutex::default(),
            known_line: Line::default(),
        }
    }

    /// Calls the process at a `host:port` once, unless such a call is under way, and sends it the
    /// news after its newest era. The news is public, so it does not matter whose key answers.
    pub async fn send(&self, to: &str, news_after: impl FnOnce(u64) -> Vec<u8>) -> io::Result<()> {
        if !self.calling.lock().insert(to.to_owned()) {
            return Ok(());
        }
        let outcome = self.call(to, news_after).await;
        self.calling.lock().remove(to);
        outcome
    }

    async fn call(&self, to: &str, news_after: impl FnOnce(u64) -> Vec<u8>) -> io::Result<()> {
        let address = quic::find(&self.endpoint, to, rand::random::<u8>().into()).await?;
        let connection =
            timeout(RINGING, quic::call(&self.endpoint, &self.client, address)).await??;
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

    /// Reads a caller's news, and passes it on in its turn. `line` is that of the caller's address.
    pub(super) async fn receive(&self, connection: Leashed, line: &Line) -> io::Result<()> {
        let (mut writer, mut reader) = connection.accept_bi().await?;
        reader.read_u8().await?;
        writer.write_u64_le(self.host.newest_era()).await?;
        let mut news = Vec::new();
        reader.take(MOST_NEWS as u64).read_to_end(&mut news).await?;
        let known = tls::key_of(&connection).and_then(|key| self.line_of(key));
        connection.close(0u8.into(), b"");
        drop((writer, connection));

        let (own, shared) = match &known {
            Some(own) => (&**own, &self.known_line),
            None => (line, &self.line),
        };
        let _turn = (own.lock().await, shared.lock().await);
        // The pause comes first, so that a caller cannot skip it by being evicted.
        sleep(INTRODUCTION_GAP).await;
        self.host.hear(&news);
        Ok(())
    }

    /// The line of a validator's key. A stranger's has none.
    fn line_of(&self, key: PublicKey) -> Option<Arc<Line>> {
        let genesis = self.host.eras();
        let mut eras = genesis.eras().iter();
        eras.any(|era| era.membership.validator_with(&key).is_some())
            .then(|| self.known.lock().entry(key).or_default().clone())
    }
}
