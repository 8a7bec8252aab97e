//! Runs a request's work on the right threads, in its client's turn.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::FromRequestParts;
use axum::extract::rejection::ExtensionRejection;
use axum::http::request::Parts;
use parking_lot::Mutex;
use tidemark_http::{Account, BatchReader, Pool, Result};
use tidemark_types::Epoch;
use tidemark_types::attestation::ShortSignature;
use tokio::sync::{mpsc, watch};

use crate::log::Log;

/// Only a very large batch or lane makes an offer this long.
const LONG_OFFER_BYTES: usize = 2 << 20;

/// How many requests were refused as `busy`, by the reason's name.
pub type BusyCounts = Mutex<BTreeMap<&'static str, u64>>;

pub(super) struct AnchorApi {
    pub log: Arc<Log>,
    pub reader: Arc<BatchReader>,
    /// The threads that handle offers. They are separate from the readers' pool, so that no amount
    /// of reading delays anchoring.
    pub offers: Pool,
    /// The thread for long offers. Decoding one takes up to twice its length, so one is done at a time.
    pub long_offers: Pool,
    /// The newest attestation that was offered and verified, with its epoch.
    pub attested: watch::Sender<Option<(Epoch, ShortSignature)>>,
    pub busy: Arc<BusyCounts>,
    pub failure: mpsc::Sender<tidemark_store::Error>,
}

/// Names one of the pools of an [`AnchorApi`].
pub(super) enum Threads {
    Reads,
    Offers,
    LongOffers,
}

impl Threads {
    pub fn to_decode(offer: &[u8]) -> Self {
        match offer.len() {
            ..LONG_OFFER_BYTES => Self::Offers,
            _ => Self::LongOffers,
        }
    }
}

pub(super) struct Call {
    pub api: Arc<AnchorApi>,
    account: Account,
}

impl FromRequestParts<Arc<AnchorApi>> for Call {
    type Rejection = ExtensionRejection;

    async fn from_request_parts(
        parts: &mut Parts,
        api: &Arc<AnchorApi>,
    ) -> std::result::Result<Self, Self::Rejection> {
        let Extension(account) = Extension::from_request_parts(parts, api).await?;
        let api = api.clone();
        Ok(Self { api, account })
    }
}

impl Call {
    pub async fn run<T: Send + 'static>(
        self,
        threads: Threads,
        work: impl FnOnce(&AnchorApi) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let pool = match threads {
            Threads::Reads => &self.api.reader.pool,
            Threads::Offers => &self.api.offers,
            Threads::LongOffers => &self.api.long_offers,
        };
        let api = self.api.clone();
        pool.run(&self.account, move || work(&api)).await
    }
}
