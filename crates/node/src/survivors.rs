//! Carries the parcels that survive a rescue through the anchor log, so that a receipt is honoured
//! although the disk that kept it starts late, or never. Each signer also takes a copy of what those
//! before it have left there, in case the log is down or has lost its disk when the mesh starts.
//!
//! A signer leaves the chain that it follows in each lane, as a signed [`Deposit`]. What lengthens our
//! own chain is stored like any parcel. Another branch is stored as a [`ForkNote::Deposited`], which
//! the validator checks before it lists it.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use tidemark_client::{Error, Server};
use tidemark_history::History;
use tidemark_protocol::{Disk, ForkNote, Record, Writes};
use tidemark_store::Folder;
use tidemark_types::api::Deposit;
use tidemark_types::{Epoch, Genesis, Hash, Parcel, PublicKey, SecretKey, ValidatorId, encode};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::{info, warn};

use crate::disk::Writer;
use crate::timers::{LOG_RETRY, OUT_OF_REACH};

/// How many lanes are downloaded at a time.
const AT_ONCE: usize = 4;

type Place = (Epoch, ValidatorId);
type Parcels = BTreeMap<Hash, Arc<Parcel>>;

/// What a write-ahead log holds of one lane.
#[derive(Default)]
struct Held {
    /// The hashes of the chain that it follows.
    chain: Vec<Hash>,
    /// The parcels of every branch.
    parcels: Parcels,
    /// The keeper and the tip of each deposit that it has a note of.
    noted: BTreeSet<(ValidatorId, Hash)>,
}

impl Held {
    fn end(&self) -> Hash {
        self.chain.last().copied().unwrap_or(Hash::ZERO)
    }
}

/// What a write-ahead log holds of each lane of these epochs.
fn lanes(eras: &Genesis, epochs: &[Epoch], records: &[Record]) -> BTreeMap<Place, Held> {
    let places = epochs.iter().flat_map(|epoch| {
        let members = eras.at(*epoch).membership.committee().members();
        members.map(|lane| ((*epoch, lane), Held::default()))
    });
    let mut lanes = BTreeMap::from_iter(places);
    for (era, record) in records.iter().cloned().map(Record::split_era) {
        // An earlier rescue may have opened the epoch afresh.
        let is_current = |it: &Place| era >= eras.lanes_of(it.0).editions().committee.number;
        let Some(held) = (record.lane().filter(is_current)).and_then(|it| lanes.get_mut(&it))
        else {
            continue;
        };
        for parcel in record.parcels() {
            // Damage may have cost the write-ahead log a parcel's parent.
            let header = parcel.header();
            if header.previous == Hash::ZERO || held.parcels.contains_key(&header.previous) {
                held.parcels.insert(header.hash(), parcel.clone());
            }
        }
        match record {
            Record::Parcel(it) if it.header().previous == held.end() => {
                held.chain.push(it.header().hash());
            }
            Record::ForkNote(_, note) => {
                if let ForkNote::Deposited { keeper, branch, .. } = *note {
                    held.noted.extend(branch.last().map(|tip| (keeper, *tip)));
                }
            }
            _ => {}
        }
    }
    lanes
}

/// Divides a chain into runs that each fit in a request, since a lane may be longer than any.
fn runs(chain: &[Arc<Parcel>]) -> impl Iterator<Item = &[Arc<Parcel>]> {
    const RUN_BYTES: usize = 8 << 20;
    let mut bytes = 0;
    chain.chunk_by(move |parcel, _| {
        bytes += encode(parcel).len();
        let has_room = bytes < RUN_BYTES;
        if !has_room {
            bytes = 0;
        }
        has_room
    })
}

/// Gives the log what a signer's disk holds of these epochs. Returns the lanes in which it has left submissions.
pub async fn hand_in(
    log: &Server,
    (eras, key): (&Genesis, &SecretKey),
    epochs: &[Epoch],
    records: &[Record],
) -> Result<BTreeSet<Place>> {
    let mut left = BTreeSet::new();
    for ((epoch, lane), held) in lanes(eras, epochs, records) {
        let chain = Vec::from_iter(held.chain.iter().map(|it| held.parcels[it].clone()));
        // The disk may have parcels from an era that the log never saw, which the rescue replaces.
        if let Some(ours) = (chain.last()).and_then(|it| Deposit::new(eras, it.header(), key))
            && Parcel::verify_chain(chain.iter().map(AsRef::as_ref), eras, epoch, lane).is_ok()
        {
            for run in runs(&chain) {
                let last = run
                    .last()
                    .and_then(|it| Deposit::new(eras, it.header(), key));
                let taken = log.offer_parcels(run, &last.unwrap_or(ours)).await;
                taken.context(
                    "cannot give this disk's recent submissions to the anchor log, which must run this release",
                )?;
            }
            if chain.iter().any(|it| !it.submissions.is_empty()) {
                left.insert((epoch, lane));
            }
            // This key may have signed before, with another disk.
            let kept = log.deposits((epoch, lane)).await.unwrap_or_default();
            let differs = |it: &Deposit| it.height <= ours.height && it.tip != ours.tip;
            if kept
                .iter()
                .any(|it| it.keeper == ours.keeper && differs(it))
            {
                warn!(%epoch, %lane, "this key has left another branch of a forked lane with the anchor log: start with the others");
            }
        }
    }
    Ok(left)
}

/// At a start just after a rescue, adds to the write-ahead log the parcels that the signers handed
/// in. The validator goes on without them if the anchor log does not answer.
pub async fn fetch(
    log: &Server,
    key: &PublicKey,
    folder: &Folder,
    history: &Arc<History>,
) -> Result<()> {
    let eras = history.genesis();
    let reopened = eras
        .last_restart()
        .into_iter()
        .flat_map(|it| &it.schedule.open);
    let epochs = reopened.map(|terms| terms.epoch);
    let epochs = Vec::from_iter(epochs.filter(|epoch| *epoch >= history.next()));
    let Some(&last) = epochs.last() else {
        return Ok(());
    };
    let (mut writer, records) = Writer::open(folder, history.clone())?;
    // Nobody can sign a rescue that has happened, so there is no reason to wait for the log twice.
    let done = Record::ForkNote(last, Box::new(ForkNote::FetchedDeposits));
    let done = done.in_era(eras.at(last).number());
    if !records.contains(&done) {
        let held = copy(log, (&eras, key), &epochs, &records, &mut writer).await?;
        if held.is_complete {
            writer.write(done)?;
        }
    }
    Ok(())
}

/// What a write-ahead log holds once it has copied the deposits.
pub struct Holdings {
    /// The last parcel of the chain in each lane.
    pub ends: BTreeMap<Place, Hash>,
    /// Those parcels, and the last of each deposit that it has, but only in the epochs where its
    /// validator has a seat. Elsewhere it could never list them.
    pub tips: BTreeSet<Hash>,
    /// Whether the anchor log answered for every lane.
    pub is_complete: bool,
}

/// Adds to a write-ahead log, which has these records, what the anchor log keeps of these epochs.
pub async fn copy(
    log: &Server,
    member: (&Genesis, &PublicKey),
    epochs: &[Epoch],
    records: &[Record],
    writer: &mut Writer,
) -> Result<Holdings> {
    let (writes, holdings) = gather(log, member, epochs, records).await;
    writer.sync(&writes)?;
    Ok(holdings)
}

/// What [`copy`] would write, and return.
pub async fn gather(
    log: &Server,
    (eras, key): (&Genesis, &PublicKey),
    epochs: &[Epoch],
    records: &[Record],
) -> (Writes, Holdings) {
    let lanes = lanes(eras, epochs, records);
    let mut ends = BTreeMap::from_iter(lanes.iter().map(|(place, held)| (*place, held.end())));
    let (count, heard_at) = (lanes.len(), Cell::new(Instant::now()));
    let source = Source {
        log,
        eras,
        heard_at: &heard_at,
    };
    // Only silence ends the wait, so that liars' long lanes cannot use up the others' time.
    let patience = Duration::from_millis(eras.charter().epoch_ms.into()).max(OUT_OF_REACH);
    let silence = async {
        while heard_at.get().elapsed() < patience {
            sleep_until(heard_at.get() + patience).await;
        }
    };
    let downloads = stream::iter(lanes).map(|(place, held)| source.download(place, held));
    let downloads = downloads.buffer_unordered(AT_ONCE).take_until(silence);
    let mut downloads: Vec<_> = downloads.collect().await;
    let is_complete = downloads.len() == count;
    if !is_complete {
        warn!("cannot fetch from the anchor log all the submissions that signers kept");
    }
    let branches = Vec::from_iter(downloads.iter_mut().map(|it| it.verify(eras, key)));
    let has_forked = downloads.iter().zip(&branches).filter(|(it, branches)| {
        let is_side_branch = |(_, branch): &Branch| !it.held.chain.starts_with(branch);
        branches.iter().any(is_side_branch)
    });
    let forkers = BTreeSet::from_iter(has_forked.map(|(it, _)| it.place));
    let has_seat = |epoch| eras.at(epoch).membership.validator_with(key).is_some();
    let (mut writes, mut tips) = (Writes::default(), BTreeSet::new());
    for (download, mut branches) in downloads.into_iter().zip(branches) {
        // A receipt is owed only if an honest disk kept it, and a liar's forks would cost us checks.
        let epoch = download.place.0;
        branches.retain(|(keeper, _)| !forkers.contains(&(epoch, *keeper)));
        ends.insert(download.place, download.held.end());
        if has_seat(epoch) {
            tips.extend(branches.iter().filter_map(|(_, branch)| branch.last()));
        }
        let in_era = |it: Record| it.in_era(eras.at(epoch).number());
        let records = download.into_records(branches).into_iter();
        writes.records.extend(records.map(in_era));
    }
    let parcels: usize = writes.records.iter().map(|it| it.parcels().len()).sum();
    info!(parcels, "fetched what the rescue's signers kept");
    ends.retain(|_, end| *end != Hash::ZERO);
    let seated = ends.iter().filter(|((epoch, _), _)| has_seat(*epoch));
    tips.extend(seated.map(|(_, end)| end));
    let holdings = Holdings {
        ends,
        tips,
        is_complete,
    };
    (writes, holdings)
}

/// The anchor log, and when it last answered.
struct Source<'a> {
    log: &'a Server,
    eras: &'a Genesis,
    heard_at: &'a Cell<Instant>,
}

impl Source<'_> {
    async fn ask<T>(&self, request: impl AsyncFn() -> Result<T, Error>) -> T {
        loop {
            if let Ok(answer) = request().await {
                self.heard_at.set(Instant::now());
                return answer;
            }
            sleep(LOG_RETRY).await;
        }
    }

    /// Follows each deposit in a lane back from its tip, until it meets a parcel that we have.
    async fn download(&self, place: Place, held: Held) -> Download {
        let mut deposits = self.ask(async || self.log.deposits(place).await).await;
        let mut keepers = BTreeSet::new();
        deposits.retain(|it| keepers.insert(it.keeper) && it.is_genuine(self.eras, place.0));
        deposits.sort_by_key(|it| Reverse(it.height));
        let limits = self.eras.lanes_of(place.0).limits().enforced();
        let mut new = Parcels::new();
        for Deposit { mut tip, .. } in deposits.iter().copied() {
            let (mut answer, mut parcels, mut submissions) = (Vec::new().into_iter(), 0, 0);
            while tip != Hash::ZERO
                && !held.parcels.contains_key(&tip)
                && !new.contains_key(&tip)
                && parcels <= limits.lane_parcels
                && submissions <= limits.lane_submissions as usize
            {
                if answer.len() == 0 {
                    let request = async || self.log.parcels(place, tip).await;
                    answer = self.ask(request).await.into_iter();
                }
                let Some(parcel) = answer.next().filter(|it| it.header().hash() == tip) else {
                    break;
                };
                (parcels, submissions) = (parcels + 1, submissions + parcel.submissions.len());
                let previous = parcel.header().previous;
                new.insert(std::mem::replace(&mut tip, previous), Arc::new(parcel));
            }
        }
        Download {
            place,
            was_held: held.chain.len(),
            held,
            deposits,
            new,
        }
    }
}

/// A keeper, and the hashes of the chain that it left.
type Branch = (ValidatorId, Vec<Hash>);

/// What the anchor log has given us of one lane.
struct Download {
    place: Place,
    held: Held,
    /// How long the chain in the write-ahead log is.
    was_held: usize,
    /// The longest comes first.
    deposits: Vec<Deposit>,
    /// The parcels that the write-ahead log lacks.
    new: Parcels,
}

impl Download {
    /// Returns the deposits that verify, and lengthens our chain with them where they fit.
    fn verify(&mut self, eras: &Genesis, key: &PublicKey) -> Vec<Branch> {
        let ((epoch, lane), held) = (self.place, &mut self.held);
        // Peers count on our digest to bring them the branch that our key has left.
        let me = eras.lanes_of(epoch).validator_with(key);
        self.deposits.sort_by_key(|it| Some(it.keeper) != me);
        let mut branches = Vec::new();
        for Deposit { keeper, tip, .. } in &self.deposits {
            let find = |hash: &Hash| {
                let new = self.new.get_key_value(hash);
                held.parcels.get_key_value(hash).or(new)
            };
            let ancestry = successors(find(tip), |(_, it)| find(&it.header().previous));
            let mut chain = Vec::from_iter(ancestry.map(|(hash, it)| (*hash, it.clone())));
            chain.reverse();
            let is_known = |(hash, _): &&(Hash, _)| held.parcels.contains_key(hash);
            let known = chain.iter().take_while(is_known).count();
            let parcels = chain.iter().map(|(_, it)| it.as_ref());
            if Parcel::verify_chain_after(known, parcels, eras, epoch, lane).is_ok() {
                let branch = Vec::from_iter(chain.iter().map(|(hash, _)| *hash));
                held.parcels.extend(chain);
                if branch.starts_with(&held.chain) {
                    held.chain.clone_from(&branch);
                }
                branches.push((*keeper, branch));
            }
        }
        branches
    }

    /// The records that add our longer chain and these branches to the write-ahead log.
    fn into_records(mut self, branches: Vec<Branch>) -> Vec<Record> {
        let ((epoch, lane), held) = (self.place, &self.held);
        let mut unwritten =
            |hashes: &[Hash]| Vec::from_iter(hashes.iter().filter_map(|it| self.new.remove(it)));
        // Only a parcel that lengthens our own chain may be taken in before its submissions are checked.
        let longer = unwritten(&held.chain[self.was_held..]).into_iter();
        let mut records = Vec::from_iter(longer.map(Record::Parcel));
        for (keeper, branch) in branches {
            let is_noted = |tip: &Hash| held.noted.contains(&(keeper, *tip));
            if !held.chain.starts_with(&branch) && !branch.last().is_some_and(is_noted) {
                let note = ForkNote::Deposited {
                    keeper,
                    lane,
                    parcels: unwritten(&branch),
                    branch,
                };
                records.push(Record::ForkNote(epoch, Box::new(note)));
            }
        }
        records
    }
}
