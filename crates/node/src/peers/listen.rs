//! Accepts incoming calls on the peer port, and hands each to its link once the caller has proved
//! that it holds a validator's key.
//!
//! Until then, a call takes one of a fixed number of slots, and may be evicted by a later call. So
//! strangers can neither use up our memory nor keep validators out.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use quinn::Connecting;
use tidemark_types::ValidatorId;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tracing::debug;

use super::quic::Session;
use super::{HANDSHAKE, Switchboard};

/// The most calls that may be unproven at once. This is enough for every peer in the largest mesh
/// to make two calls at once.
pub const SLOTS: usize = 512;

/// The links whose peers call us, each with the channel on which it takes new connections.
pub type Callers = HashMap<ValidatorId, mpsc::Sender<Session>>;

pub async fn listen(switchboard: Arc<Switchboard>) {
    let mut unproven: VecDeque<(IpAddr, AbortHandle)> = VecDeque::new();
    while let Some(call) = switchboard.endpoint.accept().await {
        // Yield after each call, so that a flood of callers cannot starve the connected peers.
        tokio::task::yield_now().await;
        unproven.retain(|(_, task)| !task.is_finished());
        // Anyone can forge a packet's source address. So when slots run short, a caller must first
        // show that it can receive at its address (a QUIC retry), which costs us no memory and no
        // signature.
        if unproven.len() >= SLOTS / 2 && !call.remote_address_validated() {
            let _ = call.retry();
            continue;
        }
        if unproven.len() == SLOTS {
            evict(&mut unproven);
        }
        let from = call.remote_address();
        let Ok(call) = call.accept() else { continue };
        let switchboard = switchboard.clone();
        let task = tokio::spawn(async move {
            if let Ok(Err(error)) = timeout(HANDSHAKE, admit(call, &switchboard)).await {
                debug!(%from, %error, "turned a caller away");
            }
        });
        unproven.push_back((from.ip(), task.abort_handle()));
    }
}

/// Ends the oldest call from the address that has the most.
fn evict(unproven: &mut VecDeque<(IpAddr, AbortHandle)>) {
    let mut calls = HashMap::<IpAddr, usize>::new();
    unproven
        .iter()
        .for_each(|(address, _)| *calls.entry(*address).or_default() += 1);
    let most = calls.values().max();
    let oldest = unproven
        .iter()
        .position(|(address, _)| calls.get(address) == most);
    if let Some((_, task)) = oldest.and_then(|index| unproven.remove(index)) {
        task.abort();
    }
}

async fn admit(call: Connecting, switchboard: &Switchboard) -> io::Result<()> {
    let connection = call.await?;
    let link = switchboard.link_for(&connection)?;
    let session = Session::accept(connection).await?;
    link.try_send(session)
        .map_err(|_| io::Error::other("it calls too often"))
}
