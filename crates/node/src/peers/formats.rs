//! Lets a validator that a peer turns away ask which format that peer speaks. The peer answers by
//! hanging up, with its format as the reason. This must stay the same in every release.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quinn::{Connection, ConnectionError};
use tidemark_client::printable;
use tidemark_types::{Committee, ValidatorId};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::quic::{self, Port};
use super::tls::WHICH_FORMAT;
use crate::release::PEER_FORMAT;
use crate::timers::{HANDSHAKE, KNOCKING};

/// Answers a call, and returns true, if it is that question.
pub fn answer(call: &Connection) -> bool {
    let is_asked = quic::protocol_of(call).as_deref() == Some(WHICH_FORMAT);
    if is_asked {
        call.close(0u8.into(), PEER_FORMAT.as_bytes());
    }
    is_asked
}

/// Warns, and returns true, if whoever is at a peer's address names another format than ours.
pub async fn warn_if_other(port: &Port, peer: ValidatorId, address: &str) -> bool {
    let theirs = timeout(HANDSHAKE, ask(port, address)).await.ok().flatten();
    let theirs = theirs.map(|(_, format)| format);
    let Some(theirs) = theirs.filter(|it| !is_ours(port, it)) else {
        return false;
    };
    warn!(%peer, address, theirs, ours = PEER_FORMAT, "a peer speaks another format: run the release that most validators do, as `tidemark status` shows");
    true
}

/// Whether the peers that prove their keys and name this format would make a quorum with us.
pub async fn quorum_speaks(
    format: &str,
    port: &Port,
    addresses: &BTreeMap<ValidatorId, Vec<String>>,
    committee: Committee,
) -> bool {
    let calls = addresses.values().flatten().map(|it| ask(port, it));
    let mut answers = pin!(FuturesUnordered::from_iter(calls).take_until(sleep(KNOCKING)));
    let (mut ours, mut others) = (BTreeSet::new(), BTreeSet::new());
    while ours.len() + 1 < committee.quorum() && others.len() <= committee.faults() {
        match answers.next().await {
            Some(Some((Some(peer), theirs))) if theirs == format => ours.insert(peer),
            Some(Some((Some(peer), _))) => others.insert(peer),
            Some(_) => continue,
            None => break,
        };
    }
    ours.len() + 1 >= committee.quorum()
}

fn is_ours(port: &Port, format: &str) -> bool {
    port.protocol().starts_with(format!("{format}/").as_bytes())
}

/// The validator at an address, unless it is a stranger, and the format that it names.
async fn ask(port: &Port, address: &str) -> Option<(Option<ValidatorId>, String)> {
    let address = quic::find(&port.endpoint, address, 0).await.ok()?;
    let call = quic::call(&port.endpoint, &port.format_asker, address)
        .await
        .ok()?;
    let ConnectionError::ApplicationClosed(answer) = call.closed().await else {
        return None;
    };
    let format = printable(str::from_utf8(&answer.reason).ok()?);
    (!format.is_empty()).then(|| (port.other_side(&call), format))
}
