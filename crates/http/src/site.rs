//! What a server serves.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use tidemark_types::api::{ERA_HEADER, PASS_HEADER};
use tidemark_types::{Approval, Domain, Genesis, Hash, PublicKey, SecretKey};
use tokio::sync::watch;
use tower_service::Service;

use crate::clients::OpenConnection;
use crate::reports::{Hearing, NAME_HEADER, STRAIN_HEADER};
use crate::tls::{KeyProof, Vouching};
use crate::uplink::Uplink;
use crate::{BatchReader, Strain, conventions};

/// In the reply to `/livez`: the milliseconds of queue in front of the uplink. A gateway paces its own clients by that.
pub const UPLINK_QUEUE_HEADER: &str = "tidemark-uplink-queue-ms";
/// The same for the bytes that the validator has sent to its peers, and for the number of its gateways. Those
/// on its machine divide between them what the peers leave of the uplink.
pub const PEER_BYTES_HEADER: &str = "tidemark-peer-bytes";
/// See [`PEER_BYTES_HEADER`].
pub const GATEWAYS_HEADER: &str = "tidemark-gateways";
/// In a request for `/livez`: the public key of a gateway that wants a voucher.
pub const GATEWAY_HEADER: &str = "tidemark-gateway";
/// In the reply: that voucher in JSON, if the key is one of the validator's gateways'. It is `later` while
/// the validator does not know the time.
pub const VOUCHER_HEADER: &str = "tidemark-voucher";

/// A service's routes, and what is done around all of them. That is not left to the router's layers,
/// each of which costs every request several allocations.
#[derive(Clone)]
pub struct Site {
    pub(crate) router: Router,
    /// The same routes without the [`conventions`], for requests that those would not affect.
    pub(crate) bare: Router,
    /// Gives the number of the newest era that is known.
    pub(crate) era: Option<Arc<dyn Fn() -> u64 + Send + Sync>>,
    /// Gives the eras, if the newest one's validators may show their passes here.
    pub(crate) passes: Option<Arc<dyn Fn() -> Arc<Genesis> + Send + Sync>>,
    pub(crate) uplink: Option<Arc<Uplink>>,
    /// The key that it proves to the clients which ask for that.
    pub(crate) proof: watch::Receiver<Option<KeyProof>>,
    pub(crate) vouching: Option<Arc<Vouching>>,
    pub(crate) strain: Option<Arc<Strain>>,
    pub(crate) hearing: Option<Arc<Hearing>>,
    /// Its name, if it is a gateway.
    pub(crate) name: Option<HeaderValue>,
}

impl From<Router> for Site {
    fn from(router: Router) -> Self {
        Self {
            bare: router.clone(),
            router,
            era: None,
            passes: None,
            uplink: None,
            proof: watch::channel(None).1,
            vouching: None,
            strain: None,
            hearing: None,
            name: None,
        }
    }
}

impl Site {
    /// Adds a header with the newest known era to every reply, unless that is era 0.
    #[must_use]
    pub fn naming_the_era(self, reader: Arc<BatchReader>) -> Self {
        self.naming_the_era_by(move || reader.eras().newest().number())
    }

    /// The same for a server that has no batches of its own.
    #[must_use]
    pub fn naming_the_era_by(self, newest: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        let era = Some(Arc::new(newest) as _);
        Self { era, ..self }
    }

    /// Ranks the connections of the newest era's validators above strangers', once they have shown their passes.
    #[must_use]
    pub fn taking_passes(self, eras: impl Fn() -> Arc<Genesis> + Send + Sync + 'static) -> Self {
        let passes = Some(Arc::new(eras) as _);
        Self { passes, ..self }
    }

    /// Notes whose a connection is, if this request has a validator's pass. It gets one check of a signature.
    pub(crate) fn check_pass(&self, headers: &HeaderMap, client: &OpenConnection) {
        if let Some(eras) = &self.passes
            && client.validator.get().is_none()
            && let Some(pass) = headers.get(PASS_HEADER)
            && let Ok(Approval { key, signature }) = serde_json::from_slice(pass.as_bytes())
            && let eras = eras()
            && eras.newest().membership.validator_with(&key).is_some()
        {
            let is_genuine = key.verify(&eras, Domain::Pass, &(), &signature);
            _ = client.validator.set(is_genuine.then_some(key));
        }
    }

    /// Holds replies back, and slows handshakes, while this uplink has no room for them.
    #[must_use]
    pub fn sharing(self, uplink: Arc<Uplink>) -> Self {
        let uplink = Some(uplink);
        Self { uplink, ..self }
    }

    /// Proves a validator's key, in place of the certificate, to the TLS clients that ask for that.
    #[must_use]
    pub fn proving(self, key: Option<&SecretKey>) -> Self {
        self.proving_by(watch::channel(key.map(KeyProof::own)).1)
    }

    /// The same for a gateway, whose proof changes.
    #[must_use]
    pub fn proving_by(self, proof: watch::Receiver<Option<KeyProof>>) -> Self {
        Self { proof, ..self }
    }

    /// Has a validator's key vouch for these gateways' keys. Vouchers are dated by `now_ms`, and put off
    /// while that does not know the time.
    #[must_use]
    pub fn vouching(
        self,
        key: Option<&SecretKey>,
        gateways: &[PublicKey],
        now_ms: impl Fn() -> Option<u64> + Send + Sync + 'static,
    ) -> Self {
        let vouching = key.map(|key| Arc::new(Vouching::new(key, gateways, Box::new(now_ms))));
        Self { vouching, ..self }
    }

    /// Collects the server's signs of strain here.
    #[must_use]
    pub fn noting(self, strain: Arc<Strain>) -> Self {
        let strain = Some(strain);
        Self { strain, ..self }
    }

    /// Takes in gateways' reports of their strain.
    #[must_use]
    pub fn hearing(self, hearing: Arc<Hearing>) -> Self {
        let hearing = Some(hearing);
        Self { hearing, ..self }
    }

    /// Tells callers the name under which this gateway [reports](crate::Reporter).
    #[must_use]
    pub fn named(self, name: Hash) -> Self {
        let name = name.to_string().try_into().ok();
        Self { name, ..self }
    }

    /// Takes in the report that a request carries, if any, and says whether it is believed.
    fn hear(&self, request: &Request) -> Option<HeaderValue> {
        let report = request.headers().get(STRAIN_HEADER)?;
        let is_believed = (self.hearing.as_ref()?).hear(report, request.extensions().get()?);
        Some(u16::from(is_believed).into())
    }

    fn voucher_for(&self, request: &Request) -> Option<HeaderValue> {
        let gateway = request.headers().get(GATEWAY_HEADER)?.to_str().ok()?;
        let vouching = self.vouching.as_ref()?;
        let Some(now_ms) = (vouching.clock)() else {
            return Some(HeaderValue::from_static("later"));
        };
        let voucher = vouching.vouch_for(gateway.parse().ok()?, now_ms)?;
        serde_json::to_string(&voucher).ok()?.try_into().ok()
    }

    /// The uplink that replies to this client cross. Those to a gateway on our machine cross none. A proxy
    /// there passes every byte on, so loopback is spared only if we have gateways.
    pub(crate) fn uplink_to(&self, client: &OpenConnection) -> Option<&Arc<Uplink>> {
        // Only the network of an IPv6 address is kept, which leaves nothing of `::1`.
        let is_local = client.address.is_loopback() || client.address.is_unspecified();
        (self.uplink.as_ref()).filter(|_| !is_local || self.gateways() == 0)
    }

    fn gateways(&self) -> usize {
        (self.strain.as_ref()).map_or(0, |it| it.gateways.lock().heard.len())
    }

    pub(crate) fn uplink_queue(&self) -> Duration {
        self.uplink.as_ref().map_or(Duration::ZERO, |it| it.queue())
    }

    /// Answers a request whose body has been read, within the server's own limit.
    pub(crate) fn answer(&self, mut request: Request) -> impl Future<Output = Response> {
        DefaultBodyLimit::disable().apply(&mut request);
        let router = if conventions::may_affect(&request) {
            &self.router
        } else {
            &self.bare
        };
        let is_health_check = request.uri().path() == "/livez";
        let voucher = is_health_check
            .then(|| self.voucher_for(&request))
            .flatten();
        let is_believed = is_health_check.then(|| self.hear(&request)).flatten();
        let handling = Box::pin(router.clone().call(request));
        async move {
            let Ok(mut response) = handling.await;
            if let Some(era @ 1..) = self.era.as_ref().map(|newest| newest()) {
                response.headers_mut().insert(ERA_HEADER, era.into());
            }
            if let Some(voucher) = voucher {
                response.headers_mut().insert(VOUCHER_HEADER, voucher);
            }
            if is_health_check {
                let headers = response.headers_mut();
                is_believed.map(|it| headers.insert(STRAIN_HEADER, it));
                self.name.clone().map(|it| headers.insert(NAME_HEADER, it));
                let queue = self.uplink_queue().as_millis() as u64;
                headers.insert(UPLINK_QUEUE_HEADER, queue.into());
                if let (Some(uplink), Some(_)) = (&self.uplink, headers.get(STRAIN_HEADER)) {
                    headers.insert(PEER_BYTES_HEADER, uplink.peer_bytes().into());
                    headers.insert(GATEWAYS_HEADER, self.gateways().into());
                }
            }
            response
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use tokio::time::Instant;

    use super::*;
    use crate::Account;

    #[tokio::test]
    async fn replies_to_loopback_cross_the_uplink_only_while_there_is_no_gateway() {
        let strain = Arc::<Strain>::default();
        let site = Site::from(Router::new()).noting(strain.clone());
        let site = site.sharing(Uplink::new(|| 0));
        let cross = || {
            ["127.0.0.1", "::1", "10.0.0.1"].map(|it| {
                let account = Account::stranger(it.parse::<IpAddr>().unwrap());
                site.uplink_to(&account.client).is_some()
            })
        };
        assert_eq!(cross(), [true; 3]);
        let heard = (Instant::now(), Arc::downgrade(&strain) as _);
        strain.gateways.lock().heard.insert(Hash::ZERO, heard);
        assert_eq!(cross(), [false, false, true]);
    }
}
