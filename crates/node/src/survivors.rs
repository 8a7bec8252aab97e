//! Carries the parcels that survive a rescue through the anchor log, so that a receipt is honoured
//! although the disk that kept it starts late, or never. Each signer also takes a copy of what those
//! before it have left there, in case the log is down or has lost its disk when the mesh starts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use tidemark_client::Server;
use tidemark_protocol::{Disk, Record, Writes};
use tidemark_store::Folder;
use tidemark_types::api::MAX_OFFER_BYTES;
use tidemark_types::{Epoch, Genesis, Hash, Parcel, ValidatorId, encode};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::disk::Writer;
use crate::history::History;

/// How many lanes are downloaded at a time.
const AT_ONCE: usize = 4;
const RETRY: Duration = Duration::from_millis(250);
/// A start waits for the log for an epoch, and for at least this long.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);

type Chains = BTreeMap<(Epoch, ValidatorId), Vec<Arc<Parcel>>>;

/// The chain that a write-ahead log follows in each lane of these epochs.
fn chains(eras: &Genesis, epochs: &[Epoch], records: &[Record]) -> Chains {
    let mut chains = Chains::new();
    for (era, record) in records.iter().cloned().map(Record::split_era) {
        let Record::Parcel(parcel) = record else {
            continue;
        };
        let header = *parcel.header();
        // An earlier rescue may have opened the epoch afresh.
        let opened_in = eras.lanes_of(header.epoch).editions().committee.number;
        if epochs.contains(&header.epoch) && era >= opened_in {
            let chain = chains.entry((header.epoch, header.lane)).or_default();
            if header.previous == chain.last().map_or(Hash::ZERO, |it| it.header().hash()) {
                chain.push(parcel);
            }
        }
    }
    chains
}

fn is_same((ours, theirs): (&Arc<Parcel>, &Parcel)) -> bool {
    ours.header() == theirs.header()
}

/// Gives the log what a signer's disk holds of the epochs that the rescue reopens.
pub async fn hand_in(
    log: &Server,
    eras: &Genesis,
    epochs: &[Epoch],
    records: &[Record],
) -> Result<()> {
    for ((epoch, lane), mut chain) in chains(eras, epochs, records) {
        let (whole, mut bytes) = (chain.len(), size_of::<u32>());
        chain.retain(|parcel| {
            bytes += encode(parcel).len();
            bytes <= MAX_OFFER_BYTES
        });
        if chain.len() < whole {
            warn!(%epoch, %lane, "a lane is too long for the anchor log: start with the others");
        }
        // The disk may have parcels from an era that the log never saw, which the rescue replaces.
        if Parcel::verify_chain(chain.iter().map(AsRef::as_ref), eras, epoch, lane).is_ok() {
            let taken = log.offer_parcels(&chain).await;
            taken.context("cannot give the anchor log this disk's recent submissions")?;
            // The log keeps the branch of a forked lane that it was given first.
            let kept = log.parcels((epoch, lane), 0).await.unwrap_or_default();
            if !chain.iter().zip(&kept).all(is_same) {
                warn!(%epoch, %lane, "the anchor log keeps another branch of a forked lane: start with the others");
            }
        }
    }
    Ok(())
}

/// At a start just after a rescue, adds to the write-ahead log the parcels that the signers handed
/// in. The validator goes on without them if the anchor log does not give them in time.
pub async fn fetch(log: &Server, folder: &Folder, history: &Arc<History>) -> Result<()> {
    let eras = history.genesis();
    let reopened = eras
        .last_restart()
        .into_iter()
        .flat_map(|it| &it.schedule.open);
    let epochs = reopened.map(|terms| terms.epoch);
    let epochs = Vec::from_iter(epochs.filter(|epoch| *epoch >= history.next()));
    if epochs.is_empty() {
        return Ok(());
    }
    let (mut writer, records) = Writer::open(folder, history.clone())?;
    copy(log, &eras, &epochs, &records, &mut writer).await
}

/// Adds to a write-ahead log, which has these records, what the anchor log keeps of these epochs.
pub async fn copy(
    log: &Server,
    eras: &Genesis,
    epochs: &[Epoch],
    records: &[Record],
    writer: &mut Writer,
) -> Result<()> {
    let held = chains(eras, epochs, records);
    let ours = |place| held.get(&place).map_or(&[][..], Vec::as_slice);
    let lanes = epochs.iter().flat_map(|epoch| {
        let members = eras.at(*epoch).membership.committee().members();
        members.map(|lane| (*epoch, lane))
    });
    let download = async |place| loop {
        match log.parcels(place, ours(place).len()).await {
            Ok(chain) => break (place, chain),
            Err(_) => sleep(RETRY).await,
        }
    };
    let lanes = Vec::from_iter(lanes);
    let epoch_length = Duration::from_millis(eras.charter().epoch_ms.into());
    let downloads = stream::iter(lanes.iter().copied()).map(download);
    let downloads = downloads.buffer_unordered(AT_ONCE);
    // They are verified afterwards, so that a liar's lane cannot use up the others' time.
    let in_time = downloads.take_until(sleep(epoch_length.max(LEAST_PATIENCE)));
    let downloaded: Vec<_> = in_time.collect().await;
    if downloaded.len() < lanes.len() {
        warn!("cannot fetch from the anchor log all the submissions that signers kept");
    }
    let mut writes = Writes::default();
    for (place @ (epoch, lane), chain) in downloaded {
        // Only a parcel that lengthens our own chain may be stored before its submissions are checked.
        if ours(place).iter().zip(&chain).all(is_same)
            && Parcel::verify_chain(&chain, eras, epoch, lane).is_ok()
        {
            let (new, era) = (chain.into_iter().skip(ours(place).len()), eras.at(epoch));
            let record = |parcel| Record::Parcel(Arc::new(parcel)).in_era(era.number());
            writes.records.extend(new.map(record));
        }
    }
    info!(
        parcels = writes.records.len(),
        "fetched what the rescue's signers kept"
    );
    Ok(writer.sync(&writes)?)
}
