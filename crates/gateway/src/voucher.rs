//! Keeps a fresh voucher for the gateway's key, which spares clients the certificate chain.

use axum::body::Bytes;
use axum::http::Request;
use tidemark_client::Server;
use tidemark_http::{GATEWAY_HEADER, KeyProof, Site, VOUCHER_HEADER};
use tidemark_types::SecretKey;
use tidemark_types::api::Voucher;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::timers::{RECONNECT, VOUCHER_POLL};

/// Has a site show the validator's newest voucher for `key` from now on. Call it within a runtime.
pub fn show(validator: &Server, key: SecretKey, site: Site) -> Site {
    let ((proof, newest), validator) = (watch::channel(None), validator.clone());
    tokio::spawn(async move {
        let mut was_vouched_for = None;
        loop {
            // A validator that is too busy to answer takes no voucher away.
            let Some(voucher) = ask(&validator, &key).await else {
                sleep(RECONNECT).await;
                continue;
            };
            proof.send_replace(voucher.map(|it| KeyProof::vouched(&key, &it)));
            if was_vouched_for.replace(voucher.is_some()) != Some(voucher.is_some()) {
                match voucher {
                    Some(_) => info!("the validator vouches for this gateway"),
                    None => warn!(
                        "clients get the whole certificate chain: add \"{}\" to the validator's `gateways`",
                        key.public().marked()
                    ),
                }
            }
            sleep(VOUCHER_POLL).await;
        }
    });
    site.proving_by(newest)
}

/// The validator's answer, if it gives one.
async fn ask(validator: &Server, key: &SecretKey) -> Option<Option<Voucher>> {
    let request = Request::get("/livez").header(GATEWAY_HEADER, key.public().to_string());
    let asking = validator.forward(request.body(Bytes::new()).ok()?);
    let reply = timeout(VOUCHER_POLL, asking).await.ok()?.ok()?;
    let voucher = reply.headers().get(VOUCHER_HEADER);
    let voucher = voucher.and_then(|it| serde_json::from_slice(it.as_bytes()).ok());
    reply.status().is_success().then_some(voucher)
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tidemark_http::{ServerLimits, listen};

    use super::*;

    #[tokio::test]
    async fn a_validator_vouches_for_the_keys_that_it_lists_and_for_no_other() {
        let [ours, listed, other] = [1, 2, 3].map(|it| SecretKey::from_seed([it; 32]));
        let site = tidemark_http::finish("test", Default::default());
        let site = site.vouching(Some(&ours), &[listed.public()]);
        let port = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let validator = Server::at(&format!("http://{}", port.local_addr().unwrap())).unwrap();
        let limits = ServerLimits::default();
        tokio::spawn(tidemark_http::serve(port, site, limits, drop, pending()));

        let voucher = ask(&validator, &listed).await.flatten().unwrap();
        assert_eq!(
            (voucher.validator, voucher.gateway),
            (ours.public(), listed.public())
        );
        assert_eq!(ask(&validator, &other).await, Some(None));
    }
}
