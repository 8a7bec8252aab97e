//! Decides whether a rescue of which the anchor log tells has really happened.
//!
//! Operators may sign a rescue and then call it off, and a lying log can show it all the same. A batch that was
//! signed after it *proves* it. Its own signers *refute* it, if over f of them go on from a batch that it would
//! replace: one of those is honest, and signs no rescue that replaces a batch which it holds.
//! That must be later than the first such batch, which an honest signer may have been given after it signed.
//! Until either is known, the client refuses what the rescue would replace, and says that it cannot tell.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use tidemark_types::{Genesis, Handover, Invalid};
use tokio::time::{Instant, timeout};

use crate::timers::{POLL, QUICK_LOOK, TIMEOUT};
use crate::{Client, Error, Server};

impl Client {
    /// Whether the last rescue that this client heard of rests on the anchor log's word alone.
    /// It asks for a proof first, and forgets a rescue that turns out to have been called off.
    pub async fn is_rescued_by_hearsay(&self) -> bool {
        if self.has_unproved_rescue() {
            self.question_the_rescue().await;
            let _ = self.newest_header().await;
        }
        self.has_unproved_rescue()
    }

    /// The same, by what is known so far.
    pub(crate) fn has_unproved_rescue(&self) -> bool {
        (self.eras().last_restart()).is_some_and(|rescue| !self.has_seen_final(rescue.epoch))
            || self.known.has_log_lied()
    }

    /// Runs a check against the known eras. If it fails, and the last rescue is then refuted, it runs again.
    pub(crate) async fn by_eras<T>(
        &self,
        check: impl Fn(&Genesis) -> Result<T, Invalid>,
    ) -> Result<T, Invalid> {
        let eras = self.eras();
        let verdict = check(&eras);
        if verdict.is_err() && self.has_unproved_rescue() {
            Box::pin(self.question_the_rescue()).await;
            if self.known.newest() != eras.newest().number() {
                return check(&self.eras());
            }
        }
        verdict
    }

    /// Asks the last rescue's signers for their latest headers, until those prove it or refute it.
    async fn question_the_rescue(&self) {
        let mut asked_at = self.known.questioned_at.lock().await;
        let eras = self.eras();
        let era = eras.newest().number();
        // A later handover is proof too.
        let (Some(Handover::Rescue(signed)), false) =
            (eras.handovers_after(0).last(), self.urls_are_hearsay)
        else {
            return;
        };
        let first = signed.rescue.first_epoch();
        if self.has_seen_final(first) || asked_at.is_some_and(|at| at.elapsed() < POLL) {
            return;
        }
        // It gives `Some` for a proof, and `None` for a batch that the rescue would replace.
        let eras = &eras;
        let ask = |server: Server| async move {
            let latest = server.latest_header().await?.ok_or(Error::Behind)?.batch;
            match (eras.replaced_from(&latest.header), latest.header.epoch) {
                (None, epoch) if epoch >= first => Ok(Some(latest.verify(eras)?)),
                (Some(_), epoch) if epoch > first && !latest.header.is_gap() => Ok(None),
                _ => Err(Error::Behind),
            }
        };
        let (roster, mut places) = (self.roster(), BTreeSet::new());
        let signers = roster.validators().filter(|(member, server)| {
            signed.signatures.iter().any(|it| it.key == member.key) && places.insert(server.place())
        });
        let mut signers = Vec::from_iter(signers.map(|it| it.1.clone()));
        signers.shuffle(&mut rand::rng());
        match timeout(TIMEOUT, self.first_answer(signers, ask)).await {
            Ok(Ok(Some(()))) => self.note_final(era, first, 0),
            Ok(Ok(None)) => match timeout(QUICK_LOOK, ask(self.anchor().clone())).await {
                Ok(Ok(Some(()))) => self.note_final(era, first, 0),
                _ => self.known.call_off(&signed.rescue),
            },
            _ => {}
        }
        *asked_at = Some(Instant::now());
    }
}
