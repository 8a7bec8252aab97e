//! The final batches of which a rescue's signer has a copy, in its data folder or its key folder. It
//! anchors them before it signs, so that the rescue cannot replace them.

use std::future::ready;

use anyhow::{Context, Result, ensure};
use tidemark_client::Server;
use tidemark_history::History;
use tidemark_types::api::{AnchorState, Offer};
use tidemark_types::{AmendmentLog, Epoch, Genesis};
use tracing::warn;

use super::advice::{NO_LOG, NO_QUORUM_YET};
use crate::anchoring::{self, Holder, OFFER_BYTES};
use crate::holding::HeldBatches;
use crate::{anchor_copies, copies};

pub struct Surplus<'a> {
    history: &'a History,
    held: &'a HeldBatches,
    /// Every era that the signer or the anchor log knows of.
    eras: Genesis,
    /// The eras up to the last that the signer's own folders show.
    pub own_eras: Genesis,
    amendments: AmendmentLog,
    /// Where the archive ends, less any batches that a rescue replaced while we were stopped.
    archived_before: Epoch,
    /// The epoch after the last batch in either folder.
    pub end: Epoch,
}

impl<'a> Surplus<'a> {
    /// `eras` are those of the data folder, and any later ones that the anchor log has told of.
    pub fn new(history: &'a History, held: &'a HeldBatches, mut eras: Genesis) -> Result<Self> {
        let last = history.latest().pop();
        let replaced_from = last.and_then(|it| eras.replaced_from(it.header()));
        let archived_before = replaced_from.unwrap_or(history.next());
        let (mut own_eras, mut end) = (Genesis::clone(&history.genesis()), archived_before);
        let mut amendments = history.library.log();
        for offer in held.batches(Epoch(0)..Epoch(u64::MAX), &eras.clone()) {
            let batch = offer?.batch;
            end = end.max(batch.header.epoch.next());
            if eras.follow(&batch) == Ok(true) {
                own_eras = eras.clone();
            }
        }
        held.add_amendments_to(&mut amendments)?;
        Ok(Self {
            history,
            held,
            eras,
            own_eras,
            amendments,
            archived_before,
            end,
        })
    }

    pub fn holder(&self) -> Holder<'_> {
        Holder::Copied(&self.amendments)
    }

    /// A batch that cannot be read is still before `end`, so nothing is signed until the log has it.
    fn outline(&self, epoch: Epoch) -> Option<Offer> {
        let archived = self.history.outline(epoch);
        archived
            .filter(|_| epoch < self.archived_before)
            .or_else(|| {
                let held = self.held.batches(epoch..epoch.next(), &self.eras).last()?;
                held.inspect_err(|error| warn!("{error}")).ok()
            })
    }

    /// The last resort, if the copies here can never be anchored because an earlier batch is lost.
    pub fn how_to_give_up(&self) -> String {
        format!(
            "Only if no copy of what the log needs is left anywhere, move this data folder aside, and \
             {} too, which gives up all that they hold",
            self.held.path().display()
        )
    }

    /// Anchors every batch here that the log lacks. If the log first needs others, it gets those from the
    /// servers in reach, which include these `urls`.
    pub async fn anchor(&self, log: &Server, urls: &[String]) -> Result<()> {
        let outline = |epoch| self.outline(epoch);
        let mut next = log.offer(&[]).await.context(NO_LOG)?;
        copies::mend(log, async |epoch| outline(epoch)).await;
        loop {
            anchoring::offer_rescues(log, self.history, next).await?;
            if next >= self.end {
                return Ok(());
            }
            let offers = anchoring::backlog(self.history, outline, next..self.end, OFFER_BYTES);
            if offers.is_empty() {
                anchor_copies(log, &[&self.eras, &self.own_eras], urls).await?;
                let status = log.anchor_status().await.context(NO_LOG)?;
                ensure!(status.state != AnchorState::Recovering, NO_QUORUM_YET);
                ensure!(
                    status.next > next,
                    "this validator has later batches than the anchor log, but not epoch {next}, which \
                     the log needs first: let the other operators sign before you, or name an observer \
                     that has it with --from. {}",
                    self.how_to_give_up()
                );
                next = status.next;
                continue;
            }
            let read = |epochs| ready(anchoring::headers_within(outline, epochs, usize::MAX));
            let answer = anchoring::offer(log, &offers, read, self.holder()).await;
            // The log wants headers that are not here. The caller then signs nothing.
            if answer.as_ref().is_err_and(anchoring::is_unsure)
                && (log.offer_headers(&[]).await).is_ok_and(|it| it.wanted.is_some())
            {
                return Ok(());
            }
            let before = std::mem::replace(&mut next, answer.context(NO_LOG)?);
            ensure!(next > before, "the anchor log did not take epoch {before}");
        }
    }
}
