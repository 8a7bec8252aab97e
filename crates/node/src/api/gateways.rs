//! Finds the gateways that have no key and run on other machines. Whatever answers at the validator's own
//! public URL faces its clients, so its [reports of strain](Hearing) are believed. And while no gateway
//! reports, that URL shows whether they were retired, or have left the clients with no way in.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::body::Bytes;
use axum::http::{Request, Response};
use futures_util::FutureExt;
use tidemark_client::{Server, try_elsewhere, unix_ms};
use tidemark_history::urls::url_of;
use tidemark_http::Hearing;
use tidemark_types::api::State;
use tidemark_types::{Epoch, PublicKey};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::Handle;
use crate::timers::{HANDSHAKE, LOG_RETRY};

/// Runs for ever. Anyone can send a report that we doubt, so our calls are spaced out. `ports` are our own.
pub async fn find(
    handle: Handle,
    key: PublicKey,
    founders: Vec<String>,
    ports: Vec<SocketAddr>,
    hearing: Arc<Hearing>,
) {
    let public = || public_server(&handle, key, &founders);
    // After a power cut, the gateways may come back later than we do.
    if public().is_some_and(|it| !ports.iter().any(|ours| leads_to(&it, ours))) {
        hearing.expect_a_gateway();
    }
    // Whether the URL's last reply was a good one, if any has been.
    let mut has_served = None;
    loop {
        if (hearing.until_doubted().now_or_never().is_some() || hearing.wants_a_call())
            && let Some(server) = public()
        {
            // A handshake can take seconds in a wave, and we may not trust the certificate.
            if has_served != Some(false) && takes_calls(&server).await {
                hearing.note_door(true);
            }
            match call(&server).await {
                Some(reply) if reply.status().is_success() => {
                    has_served = Some(true);
                    hearing.found(reply.headers());
                }
                // A proxy has lost what was behind it.
                Some(_) if has_served.is_some() => {
                    has_served = Some(false);
                    hearing.note_door(false);
                }
                _ => {}
            }
        }
        sleep(LOG_RETRY).await;
    }
}

/// The time by which vouchers are dated. A validator whose own clock is wrong goes by its peers' clocks, which
/// it knows once it is ready. Its status gives only the epoch, but that is close enough.
pub fn mesh_ms(handle: &Handle) -> Option<u64> {
    let (status, genesis) = (handle.report.status(), &handle.report.genesis);
    let now_ms = match status.epoch {
        // The network may not have begun.
        Epoch(0) => unix_ms().min(genesis.cutoff_ms(status.epoch)),
        epoch => genesis.start_ms(epoch),
    };
    matches!(status.state, State::Ready | State::Voting).then_some(now_ms)
}

fn leads_to(server: &Server, ours: &SocketAddr) -> bool {
    let (host, port, _) = server.place();
    let is_here = host.trim_matches(['[', ']']).parse() == Ok(ours.ip());
    port == ours.port() && (is_here || ours.ip().is_unspecified())
}

fn public_server(handle: &Handle, key: PublicKey, founders: &[String]) -> Option<Server> {
    let genesis = handle.history.genesis();
    let council = genesis.newest().membership.council();
    let member = council.validators.iter().find(|it| it.key == key)?;
    Server::at(url_of(&genesis, council, member, founders)?).ok()
}

/// Each call makes a new connection, to the name's next address, and so may reach another of the gateways that share the URL.
async fn call(server: &Server) -> Option<Response<Bytes>> {
    try_elsewhere(&server.url().parse().ok()?);
    let request = Request::get("/livez").body(Bytes::new()).ok()?;
    timeout(HANDSHAKE, server.forward(request)).await.ok()?.ok()
}

async fn takes_calls(server: &Server) -> bool {
    let (host, port, _) = server.place();
    let call = TcpStream::connect((host.trim_matches(['[', ']']), port));
    timeout(HANDSHAKE, call).await.is_ok_and(|it| it.is_ok())
}
