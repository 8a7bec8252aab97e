//! The background tasks by which votes that a rescued mesh went on without come to be listed.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use tidemark_client::Server;
use tidemark_history::urls::validator_urls;
use tidemark_protocol::HistorySetup;
use tidemark_types::api::RedeemRequest;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::debug;

use crate::Handle;
use crate::rereading::Rereader;
use crate::timers::UPKEEP_PAUSE;
use crate::timers::round;

/// The most parcels that a process with no seat posts in one round.
const POSTED_AT_ONCE: usize = 64;

/// Gives the protocol the listings whenever they change. It never returns.
pub async fn keep_listings(handle: Handle, setup: HistorySetup) {
    let epoch = Duration::from_millis(handle.genesis().charter().epoch_ms.into());
    let read = async |fetched: Vec<_>| {
        let history = handle.history.clone();
        let update = spawn_blocking(move || history.update_listings(&fetched));
        let has_read = update.await.unwrap_or(false);
        if has_read {
            (handle.inbox).listings(handle.history.listings());
        }
        has_read
    };
    let read_the_archive = async {
        let mut next = handle.next();
        read(Vec::new()).await;
        (handle.inbox).listings(handle.history.listings());
        loop {
            if !read(Vec::new()).await {
                // Old batches arrive without a signal.
                _ = timeout(UPKEEP_PAUSE, next.changed()).await;
            }
        }
    };
    // This runs apart, so that no silent server delays the reading of the newest batches.
    let read_the_rest = async {
        let mut rereader = Rereader::new(handle.history.clone(), setup);
        loop {
            let fetched = rereader.fetch().await;
            if fetched.is_empty() || !read(fetched).await {
                sleep(round(epoch)).await;
            }
        }
    };
    tokio::join!(read_the_archive, read_the_rest);
}

/// Posts the parcels that this disk kept through a rescue, if its validator has left the committee since and
/// so has no peers to send them to. It never returns.
pub async fn post_kept_parcels(handle: Handle, founders: Vec<String>) {
    let epoch = Duration::from_millis(handle.genesis().charter().epoch_ms.into());
    loop {
        sleep(round(epoch)).await;
        let kept = handle.ask(|seats| seats.parcels_to_post()).await;
        let mut parcels = kept.unwrap_or_default();
        if parcels.is_empty() {
            continue;
        }
        let (listings, genesis) = (handle.history.listings(), handle.history.genesis());
        let choose = spawn_blocking(move || {
            parcels.retain(|it| !it.submissions.iter().all(|it| listings.lists(&it.claim)));
            parcels.shuffle(&mut rand::rng());
            parcels.truncate(POSTED_AT_ONCE);
            parcels
        });
        let url = (validator_urls(&genesis, &founders).choose(&mut rand::rng())).cloned();
        let Some(server) = url.and_then(|it| Server::unconfirmed(&it).ok()) else {
            continue;
        };
        for parcel in choose.await.unwrap_or_default() {
            let request = RedeemRequest {
                receipts: Vec::new(),
                parcels: vec![parcel],
            };
            if let Err(error) = server.redeem(&request).await {
                debug!(%error, "cannot post a parcel that this disk kept through a rescue");
                break;
            }
        }
    }
}
