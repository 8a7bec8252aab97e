//! Learns how far behind the validator's uplink is, so that the gateway can hold back what a
//! validator would: new handshakes, and replies. The same polls report the
//! gateway's own strain, and show whether the validator [answers at all](crate::contact).

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::{HeaderMap, Request};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_client::Server;
use tidemark_http::{
    GATEWAYS_HEADER, PEER_BYTES_HEADER, Reporter, STRAIN_HEADER, STRAIN_POLL, Site,
    UPLINK_QUEUE_HEADER, Uplink,
};
use tokio::time::{MissedTickBehavior, interval};
use tracing::warn;

use crate::contact::Contact;

/// How many polls may be unanswered. They go on beside one connection that has died unnoticed.
const MOST_POLLS: usize = 128;
/// How many reports in a row may go unbelieved, while the validator looks for us at its public URL.
const DOUBTED_REPORTS: u32 = 300;

/// Has a site follow the validator's readings from now on. Call it within a runtime.
///
/// The polls should go on the connections for timely votes. It is their silence that matters, and a
/// validator does not close them to make room for strangers.
pub fn heed(validator: &Server, contact: Arc<Contact>, reporter: Reporter, site: Site) -> Site {
    let site = site.named(reporter.name());
    let peer_bytes = Arc::<AtomicU64>::default();
    let sent = peer_bytes.clone();
    let uplink = Uplink::new(move || sent.load(Relaxed));
    let shared = uplink.clone();
    let (server, mut probe) = (validator.clone(), uplink.probe());
    probe.observe(Duration::ZERO);
    tokio::spawn(async move {
        let (mut polls, mut steps) = (FuturesUnordered::new(), interval(STRAIN_POLL));
        let mut doubted = 0;
        steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let latest = tokio::select! {
                _ = steps.tick() => {
                    contact.count_a_poll();
                    if polls.len() < MOST_POLLS {
                        polls.push(ask(&server, &contact, &reporter));
                    }
                    // A lost validator holds nobody back, so that clients soon hear to go elsewhere.
                    contact.is_lost().then_some(0)
                }
                Some(reply) = polls.next() => reply.map(|reply| {
                    note_belief(&reply, &mut doubted);
                    peer_bytes.store(number(&reply, PEER_BYTES_HEADER).unwrap_or(0), Relaxed);
                    shared.share_among(number(&reply, GATEWAYS_HEADER).unwrap_or(1));
                    number(&reply, UPLINK_QUEUE_HEADER).unwrap_or(0)
                }),
            };
            if let Some(queue_ms) = latest {
                probe.observe(Duration::from_millis(queue_ms));
            }
        }
    });
    match is_on_this_machine(validator) {
        true => site.sharing(uplink),
        false => site,
    }
}

/// Sends a report, and gives the headers of the reply, if one comes.
async fn ask(validator: &Server, contact: &Contact, reporter: &Reporter) -> Option<HeaderMap> {
    let request = Request::get("/livez").header(STRAIN_HEADER, reporter.report());
    let reply = contact.send(validator, request.body(Bytes::new()).ok()?);
    Some(reply.await.ok()?.into_parts().0.headers)
}

/// Counts the reports in a row that the validator has `doubted`, and warns when they are many.
fn note_belief(reply: &HeaderMap, doubted: &mut u32) {
    match number(reply, STRAIN_HEADER) {
        Some(0) if *doubted == DOUBTED_REPORTS => {
            warn!(
                "the validator cannot tell that this gateway is its own, and so would not hear of \
                 an overload here: list a `gateway_key` among the validator's `gateways`"
            );
            *doubted = 0;
        }
        Some(0) => *doubted += 1,
        _ => *doubted = 0,
    }
}

fn number(reply: &HeaderMap, name: &str) -> Option<u64> {
    reply.get(name)?.to_str().ok()?.parse().ok()
}

/// Whether the validator is called by a loopback address, and so shares our uplink.
fn is_on_this_machine(validator: &Server) -> bool {
    let (host, ..) = validator.place();
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|it| it.is_loopback())
}

#[cfg(test)]
mod tests {
    use tidemark_types::Hash;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::upstream::tests::serving;

    #[tokio::test]
    async fn a_gateway_takes_on_the_queue_at_its_validators_uplink() {
        let site = || tidemark_http::finish("test", Default::default());
        let uplink = Uplink::new(|| 0);
        let mut peer = uplink.probe();
        peer.observe(Duration::from_millis(10));
        peer.observe(Duration::from_millis(90));
        let validator = serving(site().sharing(uplink));
        let reporter = || Reporter::new(Hash(rand::random()), None, Arc::default()).unwrap();
        let gateway = serving(heed(&validator, Arc::default(), reporter(), site()));
        let read = async || ask(&gateway, &Contact::default(), &reporter()).await;
        let is_heeded = async {
            while read().await.and_then(|it| number(&it, UPLINK_QUEUE_HEADER)) != Some(80) {
                sleep(STRAIN_POLL).await;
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
