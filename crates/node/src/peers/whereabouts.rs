//! Finds a peer that neither answers at its amendment's address nor knocks, by asking the others.
//!
//! The question is a call of its own, and the answer is the reason given for hanging up. A tip counts
//! as a knock: we call there, and only the peer's key can answer. A liar can thus aim a few of our
//! packets, but not at a private network that it is not on itself.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use quinn::{Connection, ConnectionError};
use rand::seq::SliceRandom;
use tidemark_types::ValidatorId;
use tokio::time::{sleep, timeout};

use super::dial::Knocks;
use super::links::PeerLinks;
use super::quic::{self, Port};
use crate::timers::{HANDSHAKE, HEAD_START, KNOCKING};

/// This many tips fit in a packet.
const MOST_TIPS: usize = 16;

/// Tells a validator where our links lead.
pub fn answer(call: &Connection, peers: &PeerLinks) {
    let mut tips = Vec::from_iter(peers.places());
    tips.shuffle(&mut rand::rng());
    tips.truncate(MOST_TIPS);
    call.close(0u8.into(), serde_json::json!(tips).to_string().as_bytes());
}

/// Asks each linked peer in turn, ever more rarely, for as long as any of the `sought` has no link.
pub async fn seek(
    ports: BTreeMap<ValidatorId, Arc<Port>>,
    peers: Arc<PeerLinks>,
    sought: BTreeMap<ValidatorId, Knocks>,
) {
    let mut pause = HEAD_START;
    for turn in 0.. {
        sleep(pause).await;
        let places = peers.places();
        let is_missing = |peer: &ValidatorId| !places.contains_key(peer);
        let witness = places.iter().nth(turn % places.len().max(1));
        let Some((asked, &witness)) = witness.filter(|_| sought.keys().any(is_missing)) else {
            pause = HEAD_START;
            continue;
        };
        let tips = timeout(KNOCKING, ask(&ports[asked], witness)).await;
        for (peer, place) in tips.into_iter().flatten().flatten() {
            let is_harmless = is_private(witness.ip()) || !is_private(place.ip());
            if let Some(knocks) = sought
                .get(&peer)
                .filter(|_| is_missing(&peer) && is_harmless)
            {
                knocks.send_replace(Some(place));
            }
        }
        pause = HANDSHAKE.min(pause + KNOCKING);
    }
}

async fn ask(port: &Port, witness: SocketAddr) -> Option<Vec<(ValidatorId, SocketAddr)>> {
    let call = quic::call(&port.endpoint, &port.place_asker, witness)
        .await
        .ok()?;
    let ConnectionError::ApplicationClosed(answer) = call.closed().await else {
        return None;
    };
    port.other_side(&call)?;
    serde_json::from_slice(&answer.reason).ok()
}

fn is_private(address: IpAddr) -> bool {
    let address = address.to_canonical();
    let is_local = match address {
        IpAddr::V4(it) => {
            it.is_private()
                || it.is_link_local()
                || it.is_broadcast()
                || matches!(it.octets(), [100, 64..128, ..])
        }
        IpAddr::V6(it) => it.is_unique_local() || it.is_unicast_link_local(),
    };
    is_local || address.is_loopback() || address.is_unspecified() || address.is_multicast()
}
