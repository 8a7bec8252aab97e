//! Finds out whether one member of the newest committee holds what we do from before its key.

use std::ops::Range;
use std::sync::Arc;

use tidemark_client::Server;
use tidemark_types::api::HistoryStatus;
use tidemark_types::attestation::SignaturePart;
use tidemark_types::{Epoch, PublicKey};
use tokio::time::timeout;

use super::PAGE;
use super::leisure::at_once;
use crate::history::History;
use crate::timers::SUCCESSOR_TURN;

pub struct Successor {
    key: PublicKey,
    server: Server,
    /// It has served each of our attestations before this epoch.
    served_before: u64,
}

impl Successor {
    pub fn new(key: PublicKey, server: Server) -> Self {
        Self {
            key,
            server,
            served_before: 0,
        }
    }

    /// What it says of its history, if it has all that it wants from before `end`, and has served
    /// each of our attestations. A long history takes many calls.
    pub async fn holds(&mut self, history: &Arc<History>, end: Epoch) -> Option<HistoryStatus> {
        let ask = async {
            // It is asked before and after, since it may lose its disk in between.
            self.whole_history(history, end).await?;
            while self.served_before < end.0 {
                let page = self.served_before..end.0.min(self.served_before + PAGE);
                self.served_before = self
                    .serves(history, page.clone())
                    .await?
                    .then_some(page.end)?;
            }
            // A history counts as complete without the entries that were given up after a rescue.
            let wanted = self.server.wanted().await.ok()?;
            let wanted =
                (wanted.into_iter()).map(move |it| it.from.0..it.to.0.saturating_add(1).min(end.0));
            let lacks_entries = at_once(history, |it| it.may_have_entries_of(wanted.collect()));
            (!lacks_entries.await).then_some(())?;
            self.whole_history(history, end).await
        };
        timeout(SUCCESSOR_TURN, ask).await.ok()?
    }

    /// What it says of its history, if that is complete.
    async fn whole_history(&mut self, history: &History, end: Epoch) -> Option<HistoryStatus> {
        let status = self.server.brief_status().await.ok()?;
        // Several URLs may lead to one server.
        let is_member = status.key == Some(self.key) && status.genesis == history.genesis().hash();
        if is_member && status.history.complete && status.next >= end {
            return Some(status.history);
        }
        self.served_before = 0;
        None
    }

    /// A statement has only one signature, so it is enough to compare theirs with ours.
    async fn serves(&self, history: &Arc<History>, page: Range<u64>) -> Option<bool> {
        let theirs = self.server.signature_parts(page.clone()).await.ok()?;
        let ours = at_once(history, |it| it.attestations.read(&it.genesis(), page));
        let ours = ours.await?.into_iter().enumerate();
        let mut wholes = ours.filter_map(|(place, (_, slot))| Some((place, slot?.whole()?)));
        Some(wholes.all(|(place, it)| theirs.get(place) == Some(&Some(SignaturePart::whole(it)))))
    }
}
