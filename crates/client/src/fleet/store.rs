//! A fleet's file: the latest votes that it may have signed, and their receipts.

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use redb::{
    Database, DatabaseError, ReadableDatabase, ReadableTable, ReadableTableMetadata, StorageError,
    TableDefinition, WriteTransaction,
};
use tidemark_types::files::sync_folder_of;
use tidemark_types::{
    Claim, Epoch, Genesis, Hash, ProjectId, PublicKey, Receipt, Signature, Submission, SubmitterId,
    decode, encode,
};
use tokio::sync::Notify;

use super::Vote;
use crate::timers::POLL;
use crate::{SignError, unix_ms};

/// A vote's place in the outbox, in the order of arrival.
pub(super) type Row = u64;
pub(super) type OutboxRow = (Row, Epoch, Vote);
/// A vote as it was given: its epoch, key, project and hash.
type AsGiven<'a> = (u64, [u8; 32], &'a str, [u8; 32]);
/// A vote's epoch, submitter and project.
type Place = (u64, u32, u32);
/// The epoch of a vote, and the hash of its parcel.
type ParcelPlace = (u64, [u8; 32]);
/// An acked receipt's signature, index and path, and the hash of its parcel.
type Inclusion = (Signature, u32, Vec<Hash>, Hash);
type Fallible<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// The one row has the format's name, and the hash of the genesis.
const NETWORK: TableDefinition<&str, [u8; 32]> = TableDefinition::new("network");
const FORMAT: &str = "fleet 1";
/// Votes may have been deleted before this epoch, so nothing new is signed there.
const FLOOR: TableDefinition<(), u64> = TableDefinition::new("floor");
/// How much of the floor the anchor log bore out. An earlier release raised it by the clock alone.
const SURE_FLOOR: TableDefinition<(), u64> = TableDefinition::new("sure floor");
/// Each vote's hash, and the public key that signs it. A key and its replacement share a place, so
/// that they cannot sign two hashes. The row names the one that got the receipt.
const VOTES: TableDefinition<Place, ([u8; 32], [u8; 32])> = TableDefinition::new("votes");
/// Rows of [`VOTES`] that gave way, because a rescue had given their key another number. Their hashes count for nothing.
const DISPLACED: TableDefinition<(Place, [u8; 32]), ()> = TableDefinition::new("displaced");
/// The votes whose end has not been reported.
const OUTBOX: TableDefinition<Row, AsGiven> = TableDefinition::new("waiting");
/// A copy of those that were reported as undecided.
const UNDECIDED: TableDefinition<Row, AsGiven> = TableDefinition::new("undecided");
/// An earlier release kept some of the outbox here, each with its project as it was given.
const UNANSWERED: TableDefinition<Place, &str> = TableDefinition::new("unanswered");
/// Each is an [`Inclusion`] if the flag is set, and otherwise a whole receipt.
const RECEIPTS: TableDefinition<Place, (bool, &[u8])> = TableDefinition::new("receipts");
/// Most of a receipt is its parcel's acks, which many receipts share.
const PARCELS: TableDefinition<ParcelPlace, &[u8]> = TableDefinition::new("parcels");
/// The epochs whose receipts have all been found honoured, ahead of their deletion.
const HONOURED: TableDefinition<u64, ()> = TableDefinition::new("honoured");
/// For each epoch, the fingerprint of the receipts that statements have shown to be honoured.
const CONFIRMED: TableDefinition<u64, [u8; 32]> = TableDefinition::new("confirmed");
const CACHE_BYTES: usize = 32 << 20;
pub(super) const CLOSED: &str = "it is closed";
const START_AFRESH: &str = "Move it away to begin a new one, and give that no other hash for an epoch that these keys have voted in";

/// A fleet's file cannot be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot use {} as the fleet's store: {reason}", path.display())]
pub struct StoreError {
    path: PathBuf,
    reason: String,
}

/// A vote that a fleet has saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedVote {
    /// The key that signs it.
    pub key: PublicKey,
    /// What is signed.
    pub claim: Claim,
    /// Its receipt, once it has one.
    pub receipt: Option<Receipt>,
}

/// What one transaction does to the votes.
pub(super) struct Change {
    pub new: Vec<OutboxRow>,
    /// What each key is about to sign, with any objection of the client's.
    pub claims: Vec<(Row, PublicKey, Claim, Result<(), SignError>)>,
}

/// What the store had of a claim.
pub(super) enum Before {
    Nothing,
    /// It may have been sent.
    Saved,
    /// The same, but its epoch has been deleted, so it must not be signed again.
    Deleted,
    /// It has this receipt, which is not verified.
    Receipted(Box<Receipt>),
}

/// What the caller knows of a vote.
#[derive(Clone, Copy)]
pub(super) enum Told {
    /// So it leaves the outbox.
    ItsEnd,
    Undecided,
    /// It has a receipt, of which the next run must tell.
    NotItsReceipt,
}

/// A vote's place in the outbox, which travels with its report.
pub(super) struct Ticket(Row, Arc<Outbox>, pub Told);

impl Ticket {
    /// Records what the caller knows, unless the store is closed.
    pub fn hand_in(&self) {
        self.1.reported.lock().push((self.0, self.2));
        self.1.has_reported.notify_one();
    }
}

#[derive(Default)]
struct Outbox {
    next_row: AtomicU64,
    /// What the next write records.
    reported: Mutex<Vec<(Row, Told)>>,
    has_reported: Notify,
}

#[derive(Clone)]
pub(super) struct Store {
    path: Arc<Path>,
    database: Arc<RwLock<Option<Database>>>,
    outbox: Arc<Outbox>,
    /// The rows before this one are from earlier runs.
    first_row: Row,
    /// Why every call now fails. After a failed write, reads would succeed, and leave votes out.
    unusable: Arc<OnceLock<String>>,
    pub descriptor: RawFd,
}

impl Store {
    /// Opens or creates the store of one network. No other process can open it meanwhile.
    pub async fn open(path: &Path, genesis: Arc<Genesis>) -> Result<Self, StoreError> {
        let mut store = Self {
            path: path.into(),
            database: Arc::default(),
            outbox: Arc::default(),
            first_row: 0,
            unusable: Arc::default(),
            descriptor: -1,
        };
        let open = move |store: &Self| {
            let unused_from = first_epoch_after_use(&store.path, &genesis);
            let (database, descriptor) = open_file(&store.path)?;
            let next_row = store.commit(&database, |it| {
                let next_row = prepare(it, genesis.hash())?;
                lower_floor(it, unused_from).and(Ok(next_row))
            })?;
            store.outbox.next_row.store(next_row, Relaxed);
            *store.database.write() = Some(database);
            Ok(descriptor)
        };
        store.descriptor = store.blocking(open).await?;
        store.first_row = store.outbox.next_row.load(Relaxed);
        Ok(store)
    }

    /// Lets go of the file, as soon as no transaction is under way.
    pub fn close(&self) {
        let was_usable = self.unusable.set(CLOSED.into()).is_ok();
        if let Some(database) = self.database.write().take()
            && was_usable
            && self.has_reported()
        {
            // If this fails, the next run only reports those votes again.
            _ = self.commit(&database, |_| Ok(()));
        }
    }

    /// Fails if the store is closed, or a write has failed.
    pub fn check_usable(&self) -> Result<(), StoreError> {
        self.unusable
            .get()
            .map_or(Ok(()), |why| Err(self.error(why)))
    }

    pub fn new_row(&self) -> Row {
        self.outbox.next_row.fetch_add(1, Relaxed)
    }

    pub fn ticket(&self, row: Row) -> Ticket {
        Ticket(row, self.outbox.clone(), Told::ItsEnd)
    }

    pub fn undecided_ticket(&self, row: Row) -> Ticket {
        Ticket(row, self.outbox.clone(), Told::Undecided)
    }

    fn has_reported(&self) -> bool {
        !self.outbox.reported.lock().is_empty()
    }

    /// Removes reported votes from the outbox, if no other write soon does.
    pub async fn keep_clearing_outbox(self) {
        loop {
            self.outbox.has_reported.notified().await;
            tokio::time::sleep(POLL).await;
            // A store that fails is reported by the next call.
            if self.has_reported() && self.write(|_| Ok(())).await.is_err() {
                return;
            }
        }
    }

    /// Saves the new rows, and the claims that contradict no saved one and meet no objection.
    pub async fn save_votes(
        &self,
        change: Change,
    ) -> Result<Vec<Result<Before, SignError>>, StoreError> {
        self.write(move |transaction| {
            let mut outbox = transaction.open_table(OUTBOX)?;
            for (row, epoch, vote) in &change.new {
                outbox.insert(row, (epoch.0, vote.key.0, &*vote.project, vote.hash.0))?;
            }

            let floor = floor(&transaction.open_table(FLOOR)?)?;
            let mut saved = transaction.open_table(VOTES)?;
            let receipts = transaction.open_table(RECEIPTS)?;
            let parcels = transaction.open_table(PARCELS)?;
            let save = |(row, key, claim, objection): (Row, PublicKey, Claim, Result<(), _>)| {
                let Claim { project, epoch, .. } = claim;
                let signed = saved.get(place(&claim))?.map(|it| Hash(it.value().0));
                let verdict = match signed {
                    Some(signed) if signed != claim.hash => Err(SignError::SecondHash {
                        project,
                        epoch,
                        signed,
                    }),
                    None if epoch < floor => Err(SignError::Forgotten(epoch)),
                    // The next run would not know of the objection, and would sign.
                    None if objection.is_err() => outbox.remove(row).map(|_| objection)?,
                    _ => Ok(()),
                };
                let receipt = receipt(&receipts, &parcels, claim)?;
                if verdict.is_ok() && receipt.is_none() {
                    saved.insert(place(&claim), (claim.hash.0, key.0))?;
                }
                Ok(verdict.map(|()| match receipt {
                    Some(receipt) => Before::Receipted(receipt.into()),
                    None => signed.map_or(Before::Nothing, |_| Before::Saved),
                }))
            };
            change.claims.into_iter().map(save).collect()
        })
        .await
    }

    /// Frees the places of these claims that are held by a key which has `moved` from that number to another.
    /// Says for each whether the hash beside it is one that has given way like that, now or earlier.
    pub async fn displace(
        &self,
        claims: Vec<(Claim, Hash)>,
        moved: BTreeSet<(PublicKey, SubmitterId)>,
    ) -> Result<Vec<bool>, StoreError> {
        self.write(move |transaction| {
            let mut votes = transaction.open_table(VOTES)?;
            let mut receipts = transaction.open_table(RECEIPTS)?;
            let mut displaced = transaction.open_table(DISPLACED)?;
            let free = |(claim, signed): (Claim, Hash)| {
                let row = votes.get(place(&claim))?.map(|it| it.value());
                if let Some((hash, key)) = row
                    && moved.contains(&(PublicKey(key), claim.submitter))
                {
                    displaced.insert((place(&claim), hash), ())?;
                    votes.remove(place(&claim))?;
                    receipts.remove(place(&claim))?;
                }
                Ok(displaced.get((place(&claim), signed.0))?.is_some())
            };
            claims.into_iter().map(free).collect()
        })
        .await
    }

    /// Saves receipts, each with the key that got it, except where a vote has one with as early a
    /// deadline that holds in these `eras`.
    pub async fn save_receipts(
        &self,
        new: Vec<(PublicKey, Receipt)>,
        eras: Arc<Genesis>,
    ) -> Result<(), StoreError> {
        if new.is_empty() {
            return Ok(());
        }
        self.write(move |transaction| {
            let mut votes = transaction.open_table(VOTES)?;
            let mut receipts = transaction.open_table(RECEIPTS)?;
            let mut parcels = transaction.open_table(PARCELS)?;
            // After a rescue, a parcel that is saved already may have new acks.
            let mut written = BTreeSet::new();
            for (key, new) in new {
                let claim = *new.claim();
                let old = receipt(&receipts, &parcels, claim)?;
                let holds = |old: &Receipt| *old == new || old.verify(&eras).is_ok();
                if old.is_some_and(|old| old.deadline() <= new.deadline() && holds(&old)) {
                    continue;
                }
                votes.insert(place(&claim), (claim.hash.0, key.0))?;
                let (is_acked, bytes) = match new {
                    Receipt::Acked {
                        submission,
                        index,
                        path,
                        parcel,
                    } => {
                        let hash = parcel.header.hash();
                        if written.insert((claim.epoch, hash)) {
                            parcels.insert((claim.epoch.0, hash.0), &encode(&parcel)[..])?;
                        }
                        let inclusion: Inclusion = (submission.signature, index, path, hash);
                        (true, encode(&inclusion))
                    }
                    listed => (false, encode(&listed)),
                };
                receipts.insert(place(&claim), (is_acked, &bytes[..]))?;
            }
            Ok(())
        })
        .await
    }

    /// The votes of an epoch, in order of submitter and project.
    pub async fn votes(&self, epoch: Epoch) -> Result<Vec<SavedVote>, StoreError> {
        self.with_database(move |database| {
            let transaction = database.begin_read()?;
            let saved = transaction.open_table(VOTES)?;
            let receipts = transaction.open_table(RECEIPTS)?;
            let parcels = transaction.open_table(PARCELS)?;
            let mut votes = Vec::new();
            for row in saved.range(places_in(epoch))? {
                let (place, value) = row?;
                let mut vote = unreceipted(place.value(), value.value());
                vote.receipt = receipt(&receipts, &parcels, vote.claim)?;
                votes.push(vote);
            }
            Ok(votes)
        })
        .await
    }

    /// All that may have been signed from an epoch on.
    pub async fn claims_from(&self, epoch: Epoch) -> Result<Vec<Claim>, StoreError> {
        self.with_database(move |database| {
            let (table, mut claims) = (database.begin_read()?.open_table(VOTES)?, Vec::new());
            for row in table.range((epoch.0, 0, 0)..)? {
                let (place, value) = row?;
                claims.push(unreceipted(place.value(), value.value()).claim);
            }
            Ok(claims)
        })
        .await
    }

    /// The votes in the outbox, in the order in which they were given.
    pub async fn outbox(&self) -> Result<Vec<OutboxRow>, StoreError> {
        self.with_database(|database| {
            let (table, mut votes) = (database.begin_read()?.open_table(OUTBOX)?, Vec::new());
            for row in table.iter()? {
                let (row, value) = row?;
                let (epoch, key, project, hash) = value.value();
                let (key, project, hash) = (PublicKey(key), project.into(), Hash(hash));
                votes.push((row.value(), Epoch(epoch), Vote { key, project, hash }));
            }
            Ok(votes)
        })
        .await
    }

    /// The rows of the outbox that were reported as undecided.
    pub async fn undecided(&self) -> Result<BTreeSet<Row>, StoreError> {
        self.with_database(|database| {
            let table = database.begin_read()?.open_table(UNDECIDED)?;
            table.iter()?.map(|row| Ok(row?.0.value())).collect()
        })
        .await
    }

    /// Whether an epoch's votes have been deleted.
    pub async fn has_forgotten(&self, epoch: Epoch) -> Result<bool, StoreError> {
        self.with_database(move |it| Ok(epoch < floor(&it.begin_read()?.open_table(FLOOR)?)?))
            .await
    }

    /// The first epoch from `from` on that has votes, if the store has more than `most`.
    pub async fn excess(&self, from: Epoch, most: u64) -> Result<Option<Epoch>, StoreError> {
        self.with_database(move |database| {
            let votes = database.begin_read()?.open_table(VOTES)?;
            let first = votes.range((from.0, 0, 0)..)?.next().transpose()?;
            let is_full = votes.len()? > most;
            Ok(first.filter(|_| is_full).map(|it| Epoch(it.0.value().0)))
        })
        .await
    }

    /// Deletes an epoch's votes that have no receipt, or are `honoured` and not [`owed`], and counts the rest.
    /// Nothing more is signed for that epoch.
    pub async fn thin_out(
        &self,
        epoch: Epoch,
        honoured: BTreeSet<Claim>,
    ) -> Result<u64, StoreError> {
        let first_row = self.first_row;
        self.write(move |it| thin_out(it, epoch, &honoured, &owed(it, epoch, first_row)?))
            .await
    }

    pub async fn note_honoured(&self, epoch: Epoch) -> Result<(), StoreError> {
        self.write(move |it| Ok(it.open_table(HONOURED)?.insert(epoch.0, ()).map(drop)?))
            .await
    }

    /// The last epoch up to this one that was [noted](Self::note_honoured).
    pub async fn last_honoured(&self, up_to: Epoch) -> Result<Option<Epoch>, StoreError> {
        self.with_database(move |database| {
            let table = database.begin_read()?.open_table(HONOURED)?;
            let last = table.range(..=up_to.0)?.next_back().transpose()?;
            Ok(last.map(|it| Epoch(it.0.value())))
        })
        .await
    }

    pub async fn note_confirmed(&self, epoch: Epoch, fingerprint: Hash) -> Result<(), StoreError> {
        self.write(move |it| {
            it.open_table(CONFIRMED)?.insert(epoch.0, fingerprint.0)?;
            Ok(())
        })
        .await
    }

    /// What was last [noted](Self::note_confirmed) for an epoch.
    pub async fn confirmed(&self, epoch: Epoch) -> Result<Option<Hash>, StoreError> {
        self.with_database(move |database| {
            let table = database.begin_read()?.open_table(CONFIRMED)?;
            Ok(table.get(epoch.0)?.map(|it| Hash(it.value())))
        })
        .await
    }

    /// The last of these epochs that has votes.
    pub async fn last_voted_in(&self, epochs: Range<Epoch>) -> Result<Option<Epoch>, StoreError> {
        self.with_database(move |database| {
            let votes = database.begin_read()?.open_table(VOTES)?;
            let last = votes
                .range(..(epochs.end.0, 0, 0))?
                .next_back()
                .transpose()?;
            let last = last.map(|it| Epoch(it.0.value().0));
            Ok(last.filter(|it| *it >= epochs.start))
        })
        .await
    }

    pub async fn forget_before(&self, epoch: Epoch) -> Result<(), StoreError> {
        self.write(move |it| forget_before(it, epoch)).await
    }

    /// Makes a change, which is on the disk when this returns.
    async fn write<T: Send + 'static>(
        &self,
        change: impl FnOnce(&WriteTransaction) -> Fallible<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let store = self.clone();
        self.with_database(move |database| {
            store.commit(database, change).map_err(|why| {
                let advice = || format!("{why}. Once that is mended, open the fleet again, and it resumes its saved votes");
                store.unusable.get_or_init(advice).as_str().into()
            })
        })
        .await
    }

    fn commit<T>(
        &self,
        database: &Database,
        change: impl FnOnce(&WriteTransaction) -> Fallible<T>,
    ) -> Fallible<T> {
        let mut transaction = database.begin_write()?;
        // Otherwise damage to the last commit would pass for a crash in it, and be undone in silence.
        transaction.set_two_phase_commit(true);
        let result = change(&transaction)?;
        let reported = std::mem::take(&mut *self.outbox.reported.lock());
        let mut outbox = transaction.open_table(OUTBOX)?;
        let mut undecided = transaction.open_table(UNDECIDED)?;
        for (row, told) in reported {
            undecided.remove(row)?;
            match told {
                Told::ItsEnd => _ = outbox.remove(row)?,
                Told::Undecided => {
                    if let Some(vote) = outbox.get(row)? {
                        undecided.insert(row, vote.value())?;
                    }
                }
                Told::NotItsReceipt => {}
            }
        }
        drop((outbox, undecided));
        transaction.commit()?;
        Ok(result)
    }

    async fn with_database<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Fallible<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.check_usable()?;
        self.blocking(|store| work(store.database.read().as_ref().ok_or(CLOSED)?))
            .await
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Fallible<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let store = self.clone();
        let done = tokio::task::spawn_blocking(move || work(&store)).await;
        let done = done.unwrap_or_else(|why| Err(why.into()));
        done.map_err(|why| self.error(why))
    }

    pub fn error(&self, why: impl ToString) -> StoreError {
        StoreError {
            path: self.path.to_path_buf(),
            reason: why.to_string(),
        }
    }
}

fn open_file(path: &Path) -> Fallible<(Database, RawFd)> {
    // A file that a kill left half made could never be opened, so it gets its name once it is whole.
    // Unlike a rename, a link does not replace a store that another process has just made.
    if !path.try_exists()? {
        let unfinished =
            path.with_added_extension(format!("{:x}.unfinished", rand::random::<u64>()));
        let create = || -> Fallible<()> {
            Database::create(&unfinished)?.close()?;
            Ok(std::fs::hard_link(&unfinished, path)?)
        };
        let (created, removed) = (create(), std::fs::remove_file(&unfinished));
        created?;
        removed?;
        sync_folder_of(path)?;
    }
    let file = File::options().read(true).write(true).open(path)?;
    if file.metadata()?.len() == 0 {
        return Err(
            format!("it is empty, so any votes that it held are lost. {START_AFRESH}").into(),
        );
    }
    let descriptor = file.as_raw_fd();
    match Database::builder()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create_with_backend(redb::backends::FileBackend::new(file))
    {
        Err(DatabaseError::DatabaseAlreadyOpen) => Err("another fleet has it open".into()),
        Err(DatabaseError::Storage(StorageError::Corrupted(why))) => {
            Err(format!("it is damaged, or was copied while in use ({why}). {START_AFRESH}").into())
        }
        database => Ok((database?, descriptor)),
    }
}

/// Makes a new store's tables, and checks that an old one is ours. Returns the outbox's next row.
fn prepare(transaction: &WriteTransaction, network: Hash) -> Fallible<Row> {
    if transaction.list_tables()?.next().is_none() {
        transaction.open_table(NETWORK)?.insert(FORMAT, network.0)?;
    }
    match transaction.open_table(NETWORK)?.get(FORMAT)? {
        Some(saved) if saved.value() == network.0 => {}
        Some(_) => return Err("it belongs to another network".into()),
        None => return Err("another program, or a later release, has made it".into()),
    }
    transaction.open_table(FLOOR)?;
    transaction.open_table(HONOURED)?;
    transaction.open_table(CONFIRMED)?;
    transaction.open_table(RECEIPTS)?;
    transaction.open_table(PARCELS)?;
    let votes = transaction.open_table(VOTES)?;
    let mut outbox = transaction.open_table(OUTBOX)?;
    let mut next_row = outbox.last()?.map_or(0, |it| it.0.value() + 1);
    // An earlier release may have removed rows, and used their numbers again.
    transaction
        .open_table(UNDECIDED)?
        .retain(|row, vote| matches!(outbox.get(row), Ok(Some(it)) if it.value() == vote))?;
    for row in transaction.open_table(UNANSWERED)?.iter()? {
        let (place, project) = row?;
        let (hash, key) = votes
            .get(place.value())?
            .ok_or("a vote is missing")?
            .value();
        outbox.insert(next_row, (place.value().0, key, project.value(), hash))?;
        next_row += 1;
    }
    transaction.delete_table(UNANSWERED)?;
    Ok(next_row)
}

/// The hash and key of each of an epoch's votes whose report may have to come from the store.
fn owed(
    transaction: &WriteTransaction,
    epoch: Epoch,
    first_row: Row,
) -> Fallible<BTreeSet<([u8; 32], [u8; 32])>> {
    let (undecided, mut owed) = (transaction.open_table(UNDECIDED)?, BTreeSet::new());
    for row in transaction.open_table(OUTBOX)?.iter()? {
        let (row, vote) = row?;
        let (row, (its_epoch, key, _, hash)) = (row.value(), vote.value());
        if its_epoch == epoch.0 && (row < first_row || undecided.get(row)?.is_some()) {
            owed.insert((hash, key));
        }
    }
    Ok(owed)
}

fn thin_out(
    transaction: &WriteTransaction,
    epoch: Epoch,
    honoured: &BTreeSet<Claim>,
    owed: &BTreeSet<([u8; 32], [u8; 32])>,
) -> Fallible<u64> {
    raise_floor(transaction, epoch.next())?;
    transaction.open_table(HONOURED)?.remove(epoch.0)?;
    transaction.open_table(CONFIRMED)?.remove(epoch.0)?;
    let mut votes = transaction.open_table(VOTES)?;
    let mut receipts = transaction.open_table(RECEIPTS)?;
    let (mut spent, mut remaining) = (Vec::new(), 0);
    for row in votes.range(places_in(epoch))? {
        let (at, value) = row?;
        let claim = unreceipted(at.value(), value.value()).claim;
        let is_done = honoured.contains(&claim) && !owed.contains(&value.value());
        match is_done || receipts.get(at.value())?.is_none() {
            true => spent.push(at.value()),
            false => remaining += 1,
        }
    }
    for at in spent {
        votes.remove(at)?;
        receipts.remove(at)?;
    }
    if remaining == 0 {
        let parcels = (epoch.0, [0; 32])..=(epoch.0, [u8::MAX; 32]);
        (transaction.open_table(PARCELS)?).retain_in(parcels, |_, _| false)?;
    }
    Ok(remaining)
}

fn forget_before(transaction: &WriteTransaction, epoch: Epoch) -> Fallible<()> {
    raise_floor(transaction, epoch)?;
    (transaction.open_table(HONOURED)?).retain_in(..epoch.0, |_, ()| false)?;
    (transaction.open_table(CONFIRMED)?).retain_in(..epoch.0, |_, _| false)?;
    (transaction.open_table(VOTES)?).retain_in(..(epoch.0, 0, 0), |_, _| false)?;
    (transaction.open_table(RECEIPTS)?).retain_in(..(epoch.0, 0, 0), |_, _| false)?;
    (transaction.open_table(PARCELS)?).retain_in(..(epoch.0, [0; 32]), |_, _| false)?;
    Ok(())
}

fn raise_floor(transaction: &WriteTransaction, epoch: Epoch) -> Fallible<()> {
    for table in [FLOOR, SURE_FLOOR] {
        let mut table = transaction.open_table(table)?;
        let Epoch(floor) = floor(&table)?.max(epoch);
        table.insert((), floor)?;
    }
    Ok(())
}

/// Takes back what a clock that was ahead added to the floor.
fn lower_floor(transaction: &WriteTransaction, epoch: Epoch) -> Fallible<()> {
    let sure = floor(&transaction.open_table(SURE_FLOOR)?)?;
    let mut table = transaction.open_table(FLOOR)?;
    let Epoch(floor) = floor(&table)?.min(epoch).max(sure);
    table.insert((), floor)?;
    Ok(())
}

/// Validators refuse an epoch that has not begun, so no deleted vote from this one on can have counted.
fn first_epoch_after_use(path: &Path, genesis: &Genesis) -> Epoch {
    let written = path.metadata().and_then(|it| it.modified()).ok();
    let idle = written.and_then(|it| it.elapsed().ok()).unwrap_or_default();
    genesis
        .epoch_at(unix_ms().saturating_sub(idle.as_millis() as u64))
        .next()
}

fn places_in(epoch: Epoch) -> RangeInclusive<Place> {
    (epoch.0, 0, 0)..=(epoch.0, u32::MAX, u32::MAX)
}

fn floor(table: &impl ReadableTable<(), u64>) -> Fallible<Epoch> {
    Ok(Epoch(table.get(())?.map_or(0, |it| it.value())))
}

fn place(claim: &Claim) -> Place {
    (claim.epoch.0, claim.submitter.0, claim.project.0)
}

fn unreceipted((epoch, submitter, project): Place, (hash, key): ([u8; 32], [u8; 32])) -> SavedVote {
    SavedVote {
        key: PublicKey(key),
        claim: Claim {
            project: ProjectId(project),
            epoch: Epoch(epoch),
            submitter: SubmitterId(submitter),
            hash: Hash(hash),
        },
        receipt: None,
    }
}

fn receipt(
    receipts: &impl ReadableTable<Place, (bool, &'static [u8])>,
    parcels: &impl ReadableTable<ParcelPlace, &'static [u8]>,
    claim: Claim,
) -> Fallible<Option<Receipt>> {
    let Some(row) = receipts.get(place(&claim))? else {
        return Ok(None);
    };
    let (signature, index, path, hash): Inclusion = match row.value() {
        (true, inclusion) => decode(inclusion)?,
        (false, whole) => return Ok(Some(decode(whole)?)),
    };
    let parcel = parcels.get((claim.epoch.0, hash.0))?;
    Ok(Some(Receipt::Acked {
        submission: Submission { claim, signature },
        index,
        path,
        parcel: decode(parcel.ok_or("a receipt's parcel is missing")?.value())?,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_an_earlier_release_has_removed_or_used_again_is_not_undecided() -> Fallible<()> {
        let folder = tempfile::tempdir()?;
        let database = Database::create(folder.path().join("store"))?;
        let transaction = database.begin_write()?;
        prepare(&transaction, Hash::ZERO)?;
        let vote = |project| (7, [1; 32], project, [2; 32]);
        for (row, now) in [(0, Some("same")), (1, None), (2, Some("other")), (3, None)] {
            transaction
                .open_table(UNDECIDED)?
                .insert(row, vote("same"))?;
            if let Some(project) = now {
                transaction.open_table(OUTBOX)?.insert(row, vote(project))?;
            }
        }
        prepare(&transaction, Hash::ZERO)?;
        let undecided = transaction.open_table(UNDECIDED)?;
        assert!(undecided.len()? == 1 && undecided.get(0)?.is_some());
        Ok(())
    }
}
