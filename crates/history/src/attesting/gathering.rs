//! Asks the validators for their parts of the signatures that we lack, and combines them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client::SignatureParts;
use tidemark_store::Error;
use tidemark_types::Epoch;
use tidemark_types::attestation::{SignaturePart, Statement};
use tokio::time::sleep;
use tracing::debug;

use super::Slot;
use super::headers::{attesters, standing_header};
use super::leisure::at_leisure;
use super::servers::Servers;
use super::sweep::Sweep;
use crate::history::History;
use crate::timers::SHORTEST_GATHERING_ROUND;

/// How often in each epoch we look for signatures that we lack.
const ROUNDS_AN_EPOCH: u32 = 12;

pub async fn keep_gathering(
    history: &Arc<History>,
    founders: &[String],
) -> Result<Infallible, Error> {
    let epoch = Duration::from_millis(history.genesis().charter().epoch_ms.into());
    let (mut sweep, mut servers) = (Sweep::default(), Servers::new(founders));
    loop {
        let look = move |history: &History| {
            let is_wanted = |_, slot: Option<Slot>| slot.is_some_and(Slot::is_incomplete);
            (sweep.next((history, &history.genesis()), is_wanted), sweep)
        };
        let (pages, mut has_gained);
        ((pages, sweep), has_gained) = (at_leisure(history, look).await, false);
        for epochs in pages {
            let asked = servers.since(&history.genesis(), epochs[0]).into_iter();
            let mut parts = SignatureParts::ask(asked, epochs[0], epochs[epochs.len() - 1]).await;
            let first = epochs[0];
            let has_helped =
                at_leisure(history, move |it| combine(it, &epochs, &mut parts)).await?;
            sweep.note_asked(first, has_helped);
            has_gained |= has_helped;
        }
        if has_gained {
            sweep.hurry();
        } else {
            sleep((epoch / ROUNDS_AN_EPOCH).max(SHORTEST_GATHERING_ROUND)).await;
        }
    }
}

/// Stores each signature that can be made from these parts, and returns whether there was any.
pub fn combine(
    history: &History,
    epochs: &[Epoch],
    parts: &mut SignatureParts,
) -> Result<bool, Error> {
    let (eras, slots) = (history.genesis(), &history.attestations);
    // We may be unable to reach our own URL.
    let ours = (epochs.iter()).filter_map(|it| slots.read(&eras, it.0..it.next().0)?.pop());
    let ours = ours.filter_map(|(epoch, slot)| Some((epoch, slot?.part()?)));
    parts.answers.insert("our own disk".into(), ours.collect());
    let complete = |&epoch: &Epoch| {
        let statement =
            || Statement::of(&eras, &standing_header(history, &eras, epoch)?.header).ok();
        let whole = parts.combine(epoch, &attesters(&eras, epoch)?, statement)?;
        Some((epoch, Slot::Signed(SignaturePart::whole(whole))))
    };
    let completed = Vec::from_iter(epochs.iter().filter_map(complete));
    for url in parts.liars.drain(..) {
        debug!(?url, "a server gave a bad share of an attestation");
    }
    slots.write(&eras, &completed)
}
