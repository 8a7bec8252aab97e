//! Lets an observer take over the data folder of a validator that has left the committee, which may have the
//! only copy of old entries. That cannot be undone, so it takes proof that the successors have made a batch.

use std::path::Path;

use anyhow::{Context, Result};
use tidemark_client::Server;
use tidemark_history::History;
use tidemark_http::Handovers;
use tidemark_store::{Error, Folder, Label};
use tidemark_types::{Epoch, Genesis};
use tracing::info;

use crate::disk::label;
use crate::release::EARLIER_FORMATS;
use crate::rescue::anchored_eras;

/// Makes a leaver's folder an observer's, and refuses any other validator's. The folder's own batches are proof
/// enough. But a validator that was replaced because it was dead has none, so the anchor log is asked too.
pub async fn disown_folder(path: &Path, genesis: &Genesis, log: &Server) -> Result<()> {
    let Err(Error::WrongKey(_)) = Folder::check(path, label(genesis, None), EARLIER_FORMATS) else {
        return Ok(());
    };
    let own = Handovers::peek(path, genesis).unwrap_or_else(|_| genesis.clone());
    if let Some((label, left_at)) = leaver(path, &own) {
        let folder = Folder::open_unraised(path, label, EARLIER_FORMATS)?;
        if History::end_in(&folder)? > left_at {
            return disown(folder);
        }
    }
    let refusal = format!(
        "the data folder {} belongs to another key, and an observer takes a validator's folder only once \
         that validator has left the committee, and its successors have made a batch",
        path.display()
    );
    let label = leaver_by_the_log(path, (genesis, &own), log).await;
    let label = label.context(refusal.clone())?.context(refusal)?;
    disown(Folder::open_unraised(path, label, EARLIER_FORMATS)?)
}

fn disown(folder: Folder) -> Result<()> {
    folder.disown()?;
    info!("this folder's validator has left, so it is an observer's from now on");
    Ok(())
}

async fn leaver_by_the_log(
    path: &Path,
    (genesis, own): (&Genesis, &Genesis),
    log: &Server,
) -> Result<Option<Label>> {
    let eras = anchored_eras(log, genesis).await?;
    // The validator may have rejoined in an era that the log lacks.
    let is_recent = eras.newest().number() >= own.newest().number();
    let Some((label, left_at)) = leaver(path, &eras).filter(|_| is_recent) else {
        return Ok(None);
    };
    let first = log.header(left_at).await?.map(|it| it.batch);
    let is_proved = first.is_some_and(|it| it.header.epoch == left_at && it.verify(&eras).is_ok());
    Ok(is_proved.then_some(label))
}

/// If these eras take a folder's validator out of the committee, its label and the first epoch without it.
fn leaver(folder: &Path, known: &Genesis) -> Option<(Label, Epoch)> {
    let members = known.eras().windows(2).rev().flat_map(|eras| {
        let members = eras[0].membership.council().validators.iter();
        members.map(|it| (it.key, eras[1].first_epoch))
    });
    members
        .filter(|(key, _)| known.newest().membership.validator_with(key).is_none())
        .map(|(key, left_at)| (label(known, Some(key)), left_at))
        .find(|&(label, _)| Folder::check(folder, label, EARLIER_FORMATS).is_ok())
}
