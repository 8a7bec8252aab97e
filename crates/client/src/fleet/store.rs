//! A fleet's file: the latest votes that it may have signed, and their receipts.

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::RangeInclusive;
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;
use redb::{
    Database, DatabaseError, ReadableDatabase, ReadableTable, ReadableTableMetadata,
    TableDefinition, WriteTransaction,
};
use tidemark_types::files::sync_folder_of;
use tidemark_types::{
    Claim, Epoch, Hash, ProjectId, PublicKey, Receipt, Signature, Submission, SubmitterId, decode,
    encode,
};

use super::Vote;
use crate::SignError;

/// A waiting vote's place in the order of arrival.
pub(super) type Row = u64;
/// Its epoch, key, project and hash.
type Waiting<'a> = (u64, [u8; 32], &'a str, [u8; 32]);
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
/// Each vote's hash, and the public key that signs it.
const VOTES: TableDefinition<Place, ([u8; 32], [u8; 32])> = TableDefinition::new("votes");
/// Those that have neither a receipt nor a refusal for good, each with its project as it was given.
const UNANSWERED: TableDefinition<Place, &str> = TableDefinition::new("unanswered");
/// The votes whose key or project has yet to be looked up. None of them has been signed.
const WAITING: TableDefinition<Row, Waiting> = TableDefinition::new("waiting");
/// Each is an [`Inclusion`] if the flag is set, and otherwise a whole receipt.
const RECEIPTS: TableDefinition<Place, (bool, &[u8])> = TableDefinition::new("receipts");
/// Most of a receipt is its parcel's acks, which many receipts share.
const PARCELS: TableDefinition<ParcelPlace, &[u8]> = TableDefinition::new("parcels");
const CACHE_BYTES: usize = 32 << 20;
pub(super) const CLOSED: &str = "it is closed";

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
#[derive(Default)]
pub(super) struct Change {
    pub numbered: Vec<(Vote, Claim)>,
    pub waiting: Vec<(Epoch, Vote)>,
    pub done_waiting: Vec<Row>,
}

#[derive(Clone)]
pub(super) struct Store {
    path: Arc<Path>,
    database: Arc<RwLock<Option<Database>>>,
    pub descriptor: RawFd,
}

impl Store {
    /// Opens or creates the store of one network. No other process can open it meanwhile.
    pub async fn open(path: &Path, network: Hash) -> Result<Self, StoreError> {
        let (path, database) = (path.into(), Arc::default());
        let mut store = Self {
            path,
            database,
            descriptor: -1,
        };
        let open = |store: &Self| {
            let (database, descriptor) = open_file(&store.path)?;
            *store.database.write() = Some(database);
            Ok(descriptor)
        };
        store.descriptor = store.blocking(open).await?;
        store.write(move |it| prepare(it, network)).await?;
        Ok(store)
    }

    /// Lets go of the file, as soon as no transaction is under way.
    pub fn close(&self) {
        self.database.write().take();
    }

    /// Saves the numbered votes that contradict no saved one, and meet no `objections`. Each comes back
    /// with any receipt that it has already. The waiting ones come back as their rows.
    pub async fn save_votes(
        &self,
        change: Change,
        objections: Vec<Result<(), SignError>>,
    ) -> Result<(Vec<Result<SavedVote, SignError>>, Vec<Row>), StoreError> {
        self.write(move |transaction| {
            let mut waiting = transaction.open_table(WAITING)?;
            let first = waiting.last()?.map_or(0, |it| it.0.value() + 1);
            let rows = Vec::from_iter((first..).take(change.waiting.len()));
            for (row, (epoch, vote)) in rows.iter().zip(&change.waiting) {
                waiting.insert(row, (epoch.0, vote.key.0, &*vote.project, vote.hash.0))?;
            }
            for row in change.done_waiting {
                waiting.remove(row)?;
            }

            let floor = floor(&transaction.open_table(FLOOR)?)?;
            let mut unanswered = transaction.open_table(UNANSWERED)?;
            let mut saved = transaction.open_table(VOTES)?;
            let receipts = transaction.open_table(RECEIPTS)?;
            let parcels = transaction.open_table(PARCELS)?;
            let save = |((vote, claim), objection): ((Vote, Claim), _)| {
                let (Claim { project, epoch, .. }, key) = (claim, vote.key);
                let verdict = match saved.get(place(&claim))?.map(|it| Hash(it.value().0)) {
                    Some(signed) if signed != claim.hash => Err(SignError::SecondHash {
                        project,
                        epoch,
                        signed,
                    }),
                    None if epoch < floor => Err(SignError::Forgotten(epoch)),
                    None => objection,
                    Some(_) => Ok(()),
                };
                let receipt = receipt(&receipts, &parcels, claim)?;
                if verdict.is_ok() {
                    saved.insert(place(&claim), (claim.hash.0, key.0))?;
                    if receipt.is_none() {
                        unanswered.insert(place(&claim), &*vote.project)?;
                    }
                }
                Ok(verdict.map(|()| SavedVote {
                    key,
                    claim,
                    receipt,
                }))
            };
            let verdicts = change.numbered.into_iter().zip(objections).map(save);
            Ok((verdicts.collect::<Fallible<_>>()?, rows))
        })
        .await
    }

    /// Saves receipts, except where a vote has one with as early a deadline. The `answered` votes, which
    /// include theirs, will not be resumed.
    pub async fn save_answers(
        &self,
        new: Vec<Receipt>,
        answered: Vec<Claim>,
    ) -> Result<(), StoreError> {
        if answered.is_empty() {
            return Ok(());
        }
        self.write(move |transaction| {
            let mut unanswered = transaction.open_table(UNANSWERED)?;
            for claim in &answered {
                unanswered.remove(place(claim))?;
            }
            let mut receipts = transaction.open_table(RECEIPTS)?;
            let mut parcels = transaction.open_table(PARCELS)?;
            for new in new {
                let claim = *new.claim();
                let old = receipt(&receipts, &parcels, claim)?;
                if old.is_some_and(|old| old.deadline() <= new.deadline()) {
                    continue;
                }
                let (is_acked, bytes) = match new {
                    Receipt::Acked {
                        submission,
                        index,
                        path,
                        parcel,
                    } => {
                        let hash = parcel.header.hash();
                        if parcels.get((claim.epoch.0, hash.0))?.is_none() {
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

    /// The votes from an epoch on that have no answer, each with its project as it was given.
    pub async fn unanswered_from(
        &self,
        epoch: Epoch,
    ) -> Result<Vec<(SavedVote, String)>, StoreError> {
        self.with_database(move |database| {
            let transaction = database.begin_read()?;
            let (saved, mut votes) = (transaction.open_table(VOTES)?, Vec::new());
            for row in transaction
                .open_table(UNANSWERED)?
                .range((epoch.0, 0, 0)..)?
            {
                let (place, project) = row?;
                let value = saved.get(place.value())?.ok_or("a vote is missing")?;
                votes.push((
                    unreceipted(place.value(), value.value()),
                    project.value().into(),
                ));
            }
            Ok(votes)
        })
        .await
    }

    /// The votes that wait for a look-up, in the order in which they were given.
    pub async fn waiting(&self) -> Result<Vec<(Row, Epoch, Vote)>, StoreError> {
        self.with_database(|database| {
            let (table, mut votes) = (database.begin_read()?.open_table(WAITING)?, Vec::new());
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

    /// Deletes an epoch's votes that are `honoured` or have no receipt, and counts the rest.
    /// Nothing more is signed for that epoch.
    pub async fn thin_out(
        &self,
        epoch: Epoch,
        honoured: BTreeSet<Claim>,
    ) -> Result<u64, StoreError> {
        self.write(move |it| thin_out(it, epoch, &honoured)).await
    }

    pub async fn forget_before(&self, epoch: Epoch) -> Result<(), StoreError> {
        self.write(move |it| forget_before(it, epoch)).await
    }

    /// Makes a change, which is on the disk when this returns.
    async fn write<T: Send + 'static>(
        &self,
        change: impl FnOnce(&WriteTransaction) -> Fallible<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.with_database(|database| {
            let mut transaction = database.begin_write()?;
            // Otherwise a start after a crash would read the whole file.
            transaction.set_quick_repair(true);
            let result = change(&transaction)?;
            transaction.commit()?;
            Ok(result)
        })
        .await
    }

    async fn with_database<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Fallible<T> + Send + 'static,
    ) -> Result<T, StoreError> {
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
        Database::create(&unfinished)?.close()?;
        let linked = std::fs::hard_link(&unfinished, path);
        std::fs::remove_file(unfinished)?;
        linked?;
        sync_folder_of(path)?;
    }
    let file = File::options().read(true).write(true).open(path)?;
    let descriptor = file.as_raw_fd();
    match Database::builder()
        .set_cache_size(CACHE_BYTES)
        .create_with_backend(redb::backends::FileBackend::new(file))
    {
        Err(DatabaseError::DatabaseAlreadyOpen) => Err("another fleet has it open".into()),
        database => Ok((database?, descriptor)),
    }
}

/// Makes a new store's tables, and checks that an old one is ours.
fn prepare(transaction: &WriteTransaction, network: Hash) -> Fallible<()> {
    if transaction.list_tables()?.next().is_none() {
        transaction.open_table(NETWORK)?.insert(FORMAT, network.0)?;
    }
    match transaction.open_table(NETWORK)?.get(FORMAT)? {
        Some(saved) if saved.value() == network.0 => {}
        Some(_) => return Err("it belongs to another network".into()),
        None => return Err("another program, or a later release, has made it".into()),
    }
    transaction.open_table(FLOOR)?;
    transaction.open_table(WAITING)?;
    transaction.open_table(VOTES)?;
    transaction.open_table(UNANSWERED)?;
    transaction.open_table(RECEIPTS)?;
    transaction.open_table(PARCELS)?;
    Ok(())
}

fn thin_out(
    transaction: &WriteTransaction,
    epoch: Epoch,
    honoured: &BTreeSet<Claim>,
) -> Fallible<u64> {
    raise_floor(transaction, epoch.next())?;
    let mut votes = transaction.open_table(VOTES)?;
    let mut unanswered = transaction.open_table(UNANSWERED)?;
    let mut receipts = transaction.open_table(RECEIPTS)?;
    let (mut spent, mut remaining) = (Vec::new(), 0);
    for row in votes.range(places_in(epoch))? {
        let (at, value) = row?;
        let claim = unreceipted(at.value(), value.value()).claim;
        match honoured.contains(&claim) || receipts.get(at.value())?.is_none() {
            true => spent.push(at.value()),
            false => remaining += 1,
        }
    }
    for at in spent {
        votes.remove(at)?;
        unanswered.remove(at)?;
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
    (transaction.open_table(VOTES)?).retain_in(..(epoch.0, 0, 0), |_, _| false)?;
    (transaction.open_table(UNANSWERED)?).retain_in(..(epoch.0, 0, 0), |_, _| false)?;
    (transaction.open_table(RECEIPTS)?).retain_in(..(epoch.0, 0, 0), |_, _| false)?;
    (transaction.open_table(PARCELS)?).retain_in(..(epoch.0, [0; 32]), |_, _| false)?;
    Ok(())
}

fn raise_floor(transaction: &WriteTransaction, epoch: Epoch) -> Fallible<()> {
    let mut table = transaction.open_table(FLOOR)?;
    let Epoch(floor) = floor(&table)?.max(epoch);
    table.insert((), floor)?;
    Ok(())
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
