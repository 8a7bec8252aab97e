//! Attests the newest anchored batch at once, since readers believe it only then.
//!
//! Validators send each other their shares on the peers' links, once. An observer asks a validator for
//! the whole. Whatever is lost on the way is made up by [gathering](super::gathering).

use std::convert::Infallible;
use std::sync::Arc;

use rand::seq::SliceRandom;
use tidemark_client::Server;
use tidemark_store::Error;
use tidemark_types::api::Settlement;
use tidemark_types::attestation::{Attesters, Combined, ShortSignature, SignaturePart, Statement};
use tidemark_types::{Epoch, Genesis};
use tokio::time::timeout;
use tracing::debug;

use super::Slot;
use super::headers::{attesters, standing_header};
use super::leisure::at_once;
use super::servers::Servers;
use super::signing::Signer;
use crate::history::History;
use crate::host::Shares;
use crate::timers::ATTESTATION_WAIT;

pub async fn keep_attesting_the_newest(
    history: &Arc<History>,
    key_folder: Option<Arc<dyn Shares>>,
    founders: &[String],
) -> Result<Infallible, Error> {
    let (mut anchoring, mut servers) = (history.watch_anchoring(), Servers::new(founders));
    loop {
        let (is_observer, key_folder) = (key_folder.is_none(), key_folder.clone());
        let attest = async {
            let begin =
                move |it: &History| Round::begin(it, &Signer::of(it, key_folder.as_deref()));
            let round = at_once(history, begin).await?;
            let (epoch, eras) = (round.statement.epoch, round.eras.clone());
            let whole = match is_observer {
                true => round.fetch(history, &mut servers).await?,
                false => round.combine(history).await,
            };
            Some((eras, epoch, whole))
        };
        tokio::select! {
            _ = anchoring.changed() => continue,
            Some((eras, epoch, whole)) = attest => {
                history.attestations.newest.note_whole((epoch, whole));
                let slot = (epoch, Slot::Signed(SignaturePart::whole(whole)));
                at_once(history, move |it| it.attestations.write(&eras, &[slot])).await?;
            }
        }
        drop(anchoring.changed().await);
    }
}

/// Gives the anchor log each new attestation, for those who read from the log. Every validator does,
/// so a failure is not tried again.
pub async fn keep_telling_the_log(history: &History, log: &Server) -> Infallible {
    let mut whole = history.attestations.newest.whole.subscribe();
    loop {
        let newest = *whole.borrow_and_update();
        if let Some((epoch, signature)) = newest
            && let Err(error) = log.offer_attestation(epoch, signature).await
        {
            debug!(%epoch, %error, "cannot give the anchor log an attestation");
        }
        drop(whole.changed().await);
    }
}

/// The making of one attestation.
pub struct Round {
    eras: Arc<Genesis>,
    statement: Statement,
    attesters: Attesters,
    /// Our share, and whatever an earlier run has stored.
    ours: Vec<SignaturePart>,
}

impl Round {
    /// Signs the newest anchored batch, unless it gets no attestation, and has our share sent. It blocks.
    pub fn begin(history: &History, signer: &Signer) -> Option<Arc<Self>> {
        let (eras, epoch) = (
            history.genesis(),
            Epoch(history.anchored_before().0.checked_sub(1)?),
        );
        let signed = standing_header(history, &eras, epoch).filter(|it| it.header.is_attested())?;
        let statement = Statement::of(&eras, &signed.header).ok()?;
        let (slots, share) = (
            &history.attestations,
            signer.attester(epoch).map(|it| it.sign(&statement)),
        );
        slots
            .newest
            .ours
            .send_replace(share.map(|it| (epoch, it.signature)));
        let stored = slots
            .read(&eras, epoch.0..epoch.next().0)
            .and_then(|mut it| it.pop()?.1?.part());
        Some(Arc::new(Self {
            attesters: attesters(&eras, epoch)?,
            ours: share.into_iter().chain(stored).collect(),
            eras,
            statement,
        }))
    }

    /// Waits for a quorum of good shares. A peer that is caught with a bad one is not heard again in this
    /// round, so each liar costs at most one search among the shares.
    pub async fn combine(self: Arc<Self>, history: &Arc<History>) -> ShortSignature {
        let (newest, epoch) = (&history.attestations.newest, self.statement.epoch);
        let (mut heard, mut liars) = (newest.heard.subscribe(), Vec::new());
        loop {
            let mut parts = newest.shares(self.eras.at(epoch).number(), epoch);
            parts.retain(|it| !liars.contains(&it.signer));
            parts.extend(&self.ours);
            if self.attesters.may_suffice(&parts) {
                let combined = self.try_with(history, parts.clone()).await;
                if let Some(whole) = combined.signature {
                    return whole;
                }
                liars.extend(combined.bad.iter().map(|&place| parts[place].signer));
            }
            drop(heard.changed().await);
        }
    }

    /// Asks one validator after another for the whole signature, until an honest one must have been asked.
    async fn fetch(
        self: Arc<Self>,
        history: &Arc<History>,
        servers: &mut Servers<'_>,
    ) -> Option<ShortSignature> {
        let epoch = self.statement.epoch;
        let mut servers = servers.since(&self.eras, epoch);
        servers.shuffle(&mut rand::rng());
        servers.truncate(self.eras.at(epoch).membership.committee().faults() + 1);
        let mut whole = self.try_with(history, self.ours.clone()).await.signature;
        while whole.is_none() {
            let server = servers.pop()?;
            let reply = timeout(ATTESTATION_WAIT, server.settlement(epoch, ATTESTATION_WAIT)).await;
            if let Ok(Ok(Some(Settlement::Attested(given)))) = reply {
                whole = self
                    .try_with(history, vec![SignaturePart::whole(given)])
                    .await
                    .signature;
            }
        }
        whole
    }

    async fn try_with(
        self: &Arc<Self>,
        history: &Arc<History>,
        parts: Vec<SignaturePart>,
    ) -> Combined {
        let this = self.clone();
        at_once(history, move |_| {
            this.attesters.combine(&this.statement, &parts)
        })
        .await
    }
}
