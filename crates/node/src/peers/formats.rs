//! Lets a validator that a peer turns away ask which format that peer speaks. The peer answers by
//! hanging up, with its format as the reason. This must stay the same in every release.

use quinn::{Connection, ConnectionError};
use tidemark_client::printable;
use tidemark_types::ValidatorId;
use tokio::time::timeout;
use tracing::warn;

use super::quic::{self, Port};
use super::tls::WHICH_FORMAT;
use crate::release::PEER_FORMAT;
use crate::timers::HANDSHAKE;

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
    let is_ours = |format: &str| port.protocol().starts_with(format!("{format}/").as_bytes());
    let Some(theirs) = theirs.filter(|it| !is_ours(it)) else {
        return false;
    };
    warn!(%peer, address, theirs, ours = PEER_FORMAT, "a peer speaks another format: run the release that most validators do, as `tidemark status` shows");
    true
}

async fn ask(port: &Port, address: &str) -> Option<String> {
    let address = quic::look_up(&port.endpoint, address, 0).await.ok()?;
    let call = quic::call(&port.endpoint, &port.format_asker, address)
        .await
        .ok()?;
    let ConnectionError::ApplicationClosed(answer) = call.closed().await else {
        return None;
    };
    Some(printable(str::from_utf8(&answer.reason).ok()?)).filter(|it| !it.is_empty())
}
