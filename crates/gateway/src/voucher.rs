//! Keeps a fresh voucher for the gateway's key, which spares clients the certificate chain.

use axum::body::Bytes;
use axum::http::Request;
use tidemark_client::{Server, unix_ms};
use tidemark_http::{GATEWAY_HEADER, KeyProof, Site, VOUCHER_HEADER};
use tidemark_types::SecretKey;
use tidemark_types::api::Voucher;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::timers::{RECONNECT, SPARE_LIFE, VOUCHER_POLL};

/// Has a site show the validator's newest voucher for `key` from now on. Call it within a runtime.
pub fn show(validator: &Server, key: SecretKey, site: Site) -> Site {
    let ((proof, newest), validator) = (watch::channel(None), validator.clone());
    tokio::spawn(async move {
        let (mut was_vouched_for, mut until) = (None, 0);
        loop {
            // A validator that is too busy to answer takes no voucher away.
            let answer = ask(&validator, &key).await;
            // A client that is shown an expired voucher cannot fall back on the certificate.
            if let Some(Some(voucher)) = answer {
                until = voucher.until;
            }
            let has_expired = until <= unix_ms() / 1000 + SPARE_LIFE.as_secs();
            if has_expired {
                proof.send_replace(None);
            }
            let Some(voucher) = answer else {
                sleep(RECONNECT).await;
                continue;
            };
            let shown = voucher.filter(|_| !has_expired);
            proof.send_replace(shown.map(|it| KeyProof::vouched(&key, &it)));
            let state = voucher.map(|_| has_expired);
            if was_vouched_for.replace(state) != Some(state) {
                match state {
                    Some(true) => warn!(
                        "clients get the whole certificate chain, since the validator's voucher has expired: check both machines' clocks"
                    ),
                    Some(false) => info!("the validator vouches for this gateway"),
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
    let voucher = voucher.map(|it| serde_json::from_slice(it.as_bytes()));
    voucher
        .transpose()
        .ok()
        .filter(|_| reply.status().is_success())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::upstream::tests::serving;

    #[tokio::test]
    async fn a_validator_vouches_for_the_keys_that_it_lists_and_for_no_other() {
        let [ours, listed, other] = [1, 2, 3].map(|it| SecretKey::from_seed([it; 32]));
        let site = tidemark_http::finish("test", Default::default());
        let site = site.vouching(Some(&ours), &[listed.public()], || Some(7000));
        let validator = serving(site);

        let voucher = ask(&validator, &listed).await.flatten().unwrap();
        assert_eq!(
            (voucher.validator, voucher.gateway),
            (ours.public(), listed.public())
        );
        assert_eq!(ask(&validator, &other).await, Some(None));
        assert_eq!(voucher.until, 7 + 48 * 3600);
    }

    // Open bug: journal/bugs/gateways/withdrawn-key-outlives-its-withdrawal.md
    #[tokio::test]
    #[should_panic(expected = "a withdrawn key still passes")]
    async fn a_withdrawn_key_stops_passing_for_its_validator_within_an_hour() {
        let [ours, listed] = [1, 2].map(|it| SecretKey::from_seed([it; 32]));
        let site = tidemark_http::finish("test", Default::default());
        let validator = serving(site.vouching(Some(&ours), &[listed.public()], || Some(0)));
        let last = ask(&validator, &listed).await.flatten().unwrap();
        assert!(last.until <= 3600, "a withdrawn key still passes");
    }

    #[tokio::test]
    async fn a_validator_that_does_not_know_the_time_neither_gives_a_voucher_nor_takes_one_away() {
        let [ours, listed] = [1, 2].map(|it| SecretKey::from_seed([it; 32]));
        let site = tidemark_http::finish("test", Default::default());
        let validator = serving(site.vouching(Some(&ours), &[listed.public()], || None));
        assert_eq!(ask(&validator, &listed).await, None);
    }
}
