//! Finds out whether a quorum speaks this program's formats.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_client::Server;
use tidemark_types::api::{State, Status, UpgradeStage};
use tidemark_types::{Committee, Genesis};
use tokio::time::sleep;

use crate::release;
use crate::timers::FILE_POLL;
use crate::urls::validator_urls;

pub fn has_seat(status: &Status) -> bool {
    !matches!(status.state, State::Observing | State::Benched)
}

/// A validator with a seat can tell from its links, since other formats do not connect.
pub fn is_linked(status: &Status) -> bool {
    let reached = 1 + status.peers.iter().filter(|it| it.reachable).count();
    Committee::new(1 + status.peers.len()).is_some_and(|it| reached >= it.quorum())
}

/// One without a seat fetches batches whichever program made them. So it needs the word of an honest
/// validator that votes in these formats, and has no switch ahead of it.
pub async fn is_reported(genesis: &Genesis, founders: &[String]) -> bool {
    let settled = async |url: String| {
        let status = Server::at(&url).ok()?.status().await.ok()?;
        let stage = status.upgrade.map(|it| it.stage);
        let may_switch = matches!(stage, Some(UpgradeStage::Ready | UpgradeStage::Trying));
        let votes = status.genesis == genesis.hash() && status.state == State::Ready;
        (votes && !may_switch && status.formats == release::formats()).then_some(())
    };
    let enough = genesis.newest().membership.committee().faults() + 1;
    let urls = validator_urls(genesis, founders).into_iter();
    let answers = FuturesUnordered::from_iter(urls.map(settled)).take_until(sleep(2 * FILE_POLL));
    answers
        .filter_map(std::future::ready)
        .take(enough)
        .count()
        .await
        == enough
}
