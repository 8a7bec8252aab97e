//! The peer port. Until a caller has proved a validator's key it holds one of a few slots, which it
//! loses to later callers, so strangers can fill neither our memory nor the port.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use tidemark_protocol::Channel;
use tidemark_types::ValidatorId;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tracing::debug;

use super::stripes::{self, Stripes};
use super::tls::Tls;
use super::{HANDSHAKE, RETRY};

/// Room for every call of the largest mesh at once.
const SLOTS: usize = 512;

/// The links that wait to be called.
pub type Callers = HashMap<(ValidatorId, Channel), Caller>;

/// Where a link's connections gather, under the number that the caller gave them all.
pub struct Caller {
    pub link: mpsc::Sender<Stripes>,
    pub bundle: parking_lot::Mutex<(u64, Stripes)>,
}

pub async fn listen(listener: TcpListener, tls: Arc<Tls>, callers: Arc<Callers>) {
    let mut unproven: VecDeque<(IpAddr, AbortHandle)> = VecDeque::new();
    loop {
        let Ok((socket, from)) = listener.accept().await else {
            // Most likely out of descriptors, which passes as connections end.
            sleep(RETRY).await;
            continue;
        };
        unproven.retain(|(_, task)| !task.is_finished());
        if unproven.len() == SLOTS {
            evict(&mut unproven);
        }
        let (tls, callers) = (tls.clone(), callers.clone());
        let task = tokio::spawn(async move {
            if let Ok(Err(error)) = timeout(HANDSHAKE, admit(socket, &tls, &callers)).await {
                debug!(%from, %error, "turned a caller away");
            }
        });
        unproven.push_back((from.ip(), task.abort_handle()));
        // A flood of callers gets one turn for each turn of the peers.
        tokio::task::yield_now().await;
    }
}

/// Ends the oldest call from the address that has the most.
fn evict(unproven: &mut VecDeque<(IpAddr, AbortHandle)>) {
    let mut calls = HashMap::<IpAddr, usize>::new();
    unproven.iter().for_each(|(address, _)| *calls.entry(*address).or_default() += 1);
    let most = calls.values().max();
    let oldest = unproven.iter().position(|(address, _)| calls.get(address) == most);
    if let Some((_, task)) = oldest.and_then(|index| unproven.remove(index)) {
        task.abort();
    }
}

async fn admit(socket: TcpStream, tls: &Tls, callers: &Callers) -> io::Result<()> {
    stripes::tune(&socket)?;
    let (peer, channel, mut stream) = tls.accept(socket).await?;
    let caller = callers.get(&(peer, channel)).ok_or(io::Error::other("it is for us to call"))?;
    let number = stream.read_u64_le().await?;
    let mut bundle = caller.bundle.lock();
    if bundle.0 != number {
        *bundle = (number, Vec::new());
    }
    bundle.1.push(stream);
    if bundle.1.len() < stripes::count(channel) {
        return Ok(());
    }
    let whole = std::mem::take(&mut bundle.1);
    caller.link.try_send(whole).map_err(|_| io::Error::other("it calls too often"))
}
