//! Learns how far behind the validator and its uplink are, so that the gateway can hold back what a
//! validator would: new handshakes, and replies other than receipts.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::Request;
use tidemark_client::Server;
use tidemark_http::{BACKLOG_HEADER, Site, UPLINK_QUEUE_HEADER, Uplink};
use tokio::time::{sleep, timeout};

use crate::timers::{PRESSURE_PATIENCE, PRESSURE_POLL};

/// Has a site follow the validator's readings from now on. Call it within a runtime.
pub fn heed(validator: &Server, site: Site) -> Site {
    // What the validator sends shows only as a longer queue.
    let (uplink, backlog_ms) = (Uplink::new(|| 0), Arc::<AtomicU64>::default());
    let (server, reading, mut probe) = (validator.clone(), backlog_ms.clone(), uplink.probe());
    probe.observe(Duration::ZERO);
    tokio::spawn(async move {
        loop {
            let [backlog_ms, queue_ms] = read(&server).await.unwrap_or_default();
            reading.store(backlog_ms, Relaxed);
            probe.observe(Duration::from_millis(queue_ms));
            sleep(PRESSURE_POLL).await;
        }
    });
    let site = site.pacing_handshakes(move || Duration::from_millis(backlog_ms.load(Relaxed)));
    match is_on_this_machine(validator) {
        true => site.sharing(uplink),
        false => site,
    }
}

/// The validator's backlog and the queue at its uplink, in milliseconds, if it says.
async fn read(validator: &Server) -> Option<[u64; 2]> {
    let request = Request::get("/livez").body(Bytes::new()).ok()?;
    let reply = timeout(PRESSURE_PATIENCE, validator.forward(request)).await;
    let reply = reply.ok()?.ok()?;
    let ms = |name| reply.headers().get(name)?.to_str().ok()?.parse().ok();
    Some([ms(BACKLOG_HEADER)?, ms(UPLINK_QUEUE_HEADER)?])
}

/// Whether the validator is called by a loopback address, and so shares our uplink.
fn is_on_this_machine(validator: &Server) -> bool {
    let (host, ..) = validator.place();
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|it| it.is_loopback())
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tidemark_http::{ServerLimits, listen};

    use super::*;

    fn serving(site: Site) -> Server {
        let port = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let server = Server::at(&format!("http://{}", port.local_addr().unwrap()));
        let limits = ServerLimits::default();
        tokio::spawn(tidemark_http::serve(port, site, limits, drop, pending()));
        server.unwrap()
    }

    #[tokio::test]
    async fn a_gateway_takes_on_its_validators_backlog_and_the_queue_at_its_uplink() {
        let site = || tidemark_http::finish("test", Default::default());
        let uplink = Uplink::new(|| 0);
        let mut peer = uplink.probe();
        peer.observe(Duration::from_millis(10));
        peer.observe(Duration::from_millis(90));
        let validator = site().pacing_handshakes(|| Duration::from_millis(700));
        let gateway = serving(heed(&serving(validator.sharing(uplink)), site()));
        let is_heeded = async {
            while read(&gateway).await != Some([700, 80]) {
                sleep(PRESSURE_POLL).await;
            }
        };
        timeout(Duration::from_secs(60), is_heeded).await.unwrap();
    }

    #[test]
    fn only_a_validator_at_a_loopback_address_shares_the_uplink() {
        let shares = |host| is_on_this_machine(&Server::at(&format!("http://{host}:1")).unwrap());
        assert!(["127.0.4.1", "localhost", "[::1]"].into_iter().all(shares));
        assert!(!["10.0.0.5", "ash.example.org"].into_iter().any(shares));
    }
}
