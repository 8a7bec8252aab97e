//! Finds out whether a quorum speaks this program's formats.

use std::collections::BTreeSet;
use std::future::ready;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_client::Server;
use tidemark_history::urls::validator_urls;
use tidemark_types::Genesis;
use tidemark_types::api::{State, Status, UpgradeStage};
use tokio::time::sleep;

use super::contact::Reach;
use crate::release;
use crate::report::reaches_a_quorum;
use crate::timers::FILE_POLL;

pub fn has_seat(status: &Status) -> bool {
    status.validator.is_some()
}

/// A validator with a seat can tell from its links, since other formats do not connect.
pub fn linked(status: &Status) -> Reach {
    let missing = status.peers.iter().filter(|it| !it.reachable).count();
    match reaches_a_quorum(status.peers.len() - missing, missing) {
        true if missing == 0 => Reach::All,
        true => Reach::Quorum,
        false => Reach::Few,
    }
}

/// Whether it has a seat, and too few links to vote.
pub fn is_missing(status: &Status) -> bool {
    has_seat(status) && linked(status) == Reach::Few
}

/// One without a seat fetches batches whichever program made them. So it needs the word of an honest
/// validator that votes in these formats, and has no switch ahead of it. It may know too few URLs to tell.
pub async fn is_reported(genesis: &Genesis, founders: &[String]) -> Option<bool> {
    let settled = async |url: String| {
        let status = Server::at(&url).ok()?.status().await.ok()?;
        let stage = status.upgrade.map(|it| it.stage);
        let may_switch = matches!(stage, Some(UpgradeStage::Ready | UpgradeStage::Trying));
        let votes = status.genesis == genesis.hash() && status.state == State::Ready;
        let member = genesis.newest().membership.validator_with(&status.key?)?;
        let is_alike = release::speak_alike(&status.formats, &release::formats());
        (votes && !may_switch && is_alike).then_some(member)
    };
    let enough = genesis.newest().membership.committee().faults() + 1;
    let urls = validator_urls(genesis, founders).into_iter();
    if urls.len() < enough {
        return None;
    }
    let answers = FuturesUnordered::from_iter(urls.map(settled)).take_until(sleep(2 * FILE_POLL));
    // Several URLs may lead to one validator.
    let mut members = BTreeSet::new();
    let is_enough = |member| ready(members.insert(member) && members.len() == enough);
    Some(answers.filter_map(ready).any(is_enough).await)
}
