//! [`Fleet`]: votes with many keys, and loses no vote to a crash.
//!
//! A vote is on the disk before it is signed, and a receipt is before it is reported. So after a
//! crash the fleet knows all that it may have signed, and which of that to send again. Saving waits for
//! no server: a vote whose key or project has yet to be looked up is saved as it was given.

mod keys;
mod sending;
mod store;
mod tidying;
mod waiting;

use std::collections::HashMap;
use std::os::fd::RawFd;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use tidemark_types::{
    Claim, Epoch, Fate, Hash, Project, ProjectId, PublicKey, Receipt, SecretKey, SubmitterId,
};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

pub use self::keys::{STORE_NAME, read_keys};
use self::store::{Change, Row, Store};
pub use self::store::{SavedVote, StoreError};
use crate::{Client, Error, Failure, SignError};

/// How many of the latest votes a fleet's store keeps by default. See journal/building-on-it.md.
pub const KEEP_VOTES: u64 = 1_000_000;

/// One key's hash for one project.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    /// One of the fleet's keys.
    pub key: PublicKey,
    /// The project's name or number.
    pub project: String,
    /// The snapshot's hash.
    pub hash: Hash,
}

/// How a vote ended.
#[derive(Debug)]
pub struct Voted {
    /// The vote.
    pub vote: Vote,
    /// The epoch that it is for.
    pub epoch: Epoch,
    /// Its receipt, verified and saved, or the reason why not.
    pub receipt: Result<Receipt, VoteError>,
}

/// Why a fleet has no receipt for a vote.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum VoteError {
    #[error("that key is not one of the fleet's")]
    NotOurKey,
    #[error("epoch {0} is more than one ahead of this machine's clock: check the block's time")]
    Early(Epoch),
    #[error(transparent)]
    LookUp(#[from] Arc<Error>),
    #[error(transparent)]
    Unsigned(#[from] SignError),
    #[error(transparent)]
    NoReceipt(#[from] Failure),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Votes that are on their way. They go on if this is dropped.
pub struct Voting(UnboundedReceiver<Voted>);

impl Voting {
    /// The next vote to end. There is none once all have ended, or the fleet has been dropped.
    pub async fn next(&mut self) -> Option<Voted> {
        self.0.recv().await
    }

    /// Waits for all the votes, and returns them in the order in which they ended.
    pub async fn all(mut self) -> Vec<Voted> {
        let mut all = Vec::new();
        while self.0.recv_many(&mut all, usize::MAX).await > 0 {}
        all
    }
}

/// Signs and submits for many keys, and keeps its latest votes and their receipts in one file.
///
/// It never signs two hashes for one key, project and epoch, as long as it has that file, and no
/// other fleet has the keys. Dropping it stops its sending, which the next [`open`](Self::open)
/// resumes.
///
/// ```no_run
/// # use tidemark_client::{Client, Fleet, Vote};
/// # async fn run(client: Client, keys: Vec<tidemark_types::SecretKey>, votes: Vec<Vote>)
/// # -> Result<(), tidemark_client::Error> {
/// # let block_time = std::time::SystemTime::now();
/// let (fleet, _resumed) = Fleet::open(&client, "fleet.redb".as_ref(), keys).await?;
/// for voted in fleet.vote(block_time, &votes).await?.all().await {
///     if let Err(why) = voted.receipt {
///         eprintln!("{:?}: {why}", voted.vote);
///     }
/// }
/// for (vote, fate) in fleet.outcomes(client.epoch_at(block_time)?).await? {
///     println!("{:?}: {fate:?}", vote.claim);
/// }
/// # Ok(()) }
/// ```
pub struct Fleet {
    shared: Arc<Shared>,
    tasks: Mutex<JoinSet<()>>,
    /// Takes the saved votes whose numbers must be looked up.
    waiting: UnboundedSender<(Row, Given)>,
}

/// A vote that has yet to end, and where to report how it does.
struct Given {
    vote: Vote,
    epoch: Epoch,
    ended: UnboundedSender<Voted>,
}

/// What a fleet's tasks need.
struct Shared {
    client: Client,
    store: Store,
    keys: HashMap<PublicKey, SecretKey>,
    /// The numbers of the keys that have been found in the registry.
    numbers: Mutex<HashMap<PublicKey, SubmitterId>>,
    /// Some votes have ended, so the store is probably idle.
    has_delivered: Notify,
}

impl Fleet {
    /// Opens or creates the file `store`, and waits for no server. Saved votes that lack a receipt,
    /// and can still get one, are sent again, and are returned beside the fleet.
    pub async fn open(
        client: &Client,
        store: &Path,
        keys: impl IntoIterator<Item = SecretKey>,
    ) -> Result<(Self, Voting), Error> {
        Self::open_keeping(client, store, keys, KEEP_VOTES).await
    }

    /// The same, with a store that keeps so many votes in place of [`KEEP_VOTES`]. Older ones are
    /// deleted in the background, except those whose receipt no verified batch has honoured.
    pub async fn open_keeping(
        client: &Client,
        store: &Path,
        keys: impl IntoIterator<Item = SecretKey>,
        keep_votes: u64,
    ) -> Result<(Self, Voting), Error> {
        let genesis = client.genesis();
        let keys: HashMap<_, _> = keys.into_iter().map(|it| (it.public(), it)).collect();
        let shared = Shared {
            client: client.clone(),
            store: Store::open(store, genesis.hash()).await?,
            has_delivered: Notify::new(),
            numbers: Mutex::default(),
            keys,
        };
        shared.learn_numbers(genesis.registry());
        let oldest = shared.oldest_open();
        let saved = shared.store.unanswered_from(oldest).await?;
        let unnumbered = shared.store.waiting().await?;

        let ((ended, voting), (waiting, arriving)) = (unbounded_channel(), unbounded_channel());
        let resume = |vote, epoch| shared.take(vote, epoch, &ended);
        let saved = saved.into_iter().filter_map(|(it, project)| {
            let (key, hash) = (it.key, it.claim.hash);
            Some((resume(Vote { key, project, hash }, it.claim.epoch)?, it))
        });
        let saved = Vec::from_iter(saved);
        let mut change = Change::default();
        for (row, epoch, vote) in unnumbered {
            match resume(vote, epoch) {
                Some(given) => _ = waiting.send((row, given)),
                None if epoch < oldest => change.done_waiting.push(row),
                // The next run may have its key again.
                None => {}
            }
        }
        if !change.done_waiting.is_empty() {
            shared.save(change, Vec::new()).await?;
        }
        let fleet = Self {
            shared: Arc::new(shared),
            tasks: Mutex::default(),
            waiting,
        };
        fleet.spawn(fleet.shared.clone().deliver(saved));
        fleet.spawn(fleet.shared.clone().keep_looking_up(arriving));
        fleet.spawn(fleet.shared.clone().keep_tidying(keep_votes));
        Ok((fleet, Voting(voting)))
    }

    /// Votes in the epoch of a block with this time. See [`vote_in`](Self::vote_in).
    pub async fn vote(&self, block_time: SystemTime, votes: &[Vote]) -> Result<Voting, Error> {
        let epoch = self.shared.client.epoch_at(block_time)?;
        self.vote_in(epoch, votes).await
    }

    /// Saves votes, and returns once they are on the disk. Each is then sent until it has a receipt,
    /// is refused for good, or has missed its cutoff. Each fails alone, and repeating one is safe.
    pub async fn vote_in(&self, epoch: Epoch, votes: &[Vote]) -> Result<Voting, Error> {
        let (shared, (ended, voting)) = (self.shared.clone(), unbounded_channel());
        let is_early = epoch > shared.client.current_epoch().next();
        let (mut change, mut numbered, mut unnumbered) = (Change::default(), vec![], vec![]);
        for given in (votes.iter()).filter_map(|it| shared.take(it.clone(), epoch, &ended)) {
            match shared.claim(&given) {
                _ if is_early => given.end(Err(VoteError::Early(epoch))),
                Some(claim) => {
                    change.numbered.push((given.vote.clone(), claim));
                    numbered.push(given);
                }
                None => {
                    change.waiting.push((epoch, given.vote.clone()));
                    unnumbered.push(given);
                }
            }
        }
        // In a task, what has been saved is sent even if the caller stops waiting.
        let ((is_saved, saving), waiting) = (tokio::sync::oneshot::channel(), self.waiting.clone());
        self.spawn(async move {
            let saved = shared.save(change, numbered).await;
            _ = is_saved.send(saved.as_ref().map(drop).map_err(Clone::clone));
            let (saved, rows) = saved.unwrap_or_default();
            (rows.into_iter().zip(unnumbered)).for_each(|it| _ = waiting.send(it));
            shared.deliver(saved).await;
        });
        (saving.await).map_err(|_| self.shared.store.error(store::CLOSED))??;
        Ok(Voting(voting))
    }

    /// An epoch's votes with their receipts, apart from any that have yet to be looked up.
    pub async fn saved(&self, epoch: Epoch) -> Result<Vec<SavedVote>, Error> {
        Ok(self.shared.store.votes(epoch).await?)
    }

    /// Waits for the proved fate of each vote that is saved for an epoch. See [`Client::outcomes`].
    /// Of an old epoch, only [some](Self::open_keeping) may be left.
    pub async fn outcomes(&self, epoch: Epoch) -> Result<Vec<(SavedVote, Fate)>, Error> {
        self.shared.until_looked_up(epoch).await?;
        let (store, saved) = (&self.shared.store, self.saved(epoch).await?);
        if saved.is_empty() && store.has_forgotten(epoch).await? {
            return Err(store
                .error(format!("it no longer keeps epoch {epoch}"))
                .into());
        }
        let claims = Vec::from_iter(saved.iter().map(|it| it.claim));
        Ok(saved.into_iter().zip(self.fates(&claims).await?).collect())
    }

    /// The same for any claims.
    pub async fn fates(&self, claims: &[Claim]) -> Result<Vec<Fate>, Error> {
        let (client, roster) = (&self.shared.client, self.shared.client.roster());
        let first = roster.server(client.suspects.choice(&roster));
        client.outcomes_from(claims, first).await
    }

    /// Deletes the votes and receipts before an epoch, so that their space is used again, and signs
    /// nothing more for those epochs. Votes that a batch may still list are kept.
    pub async fn forget_before(&self, epoch: Epoch) -> Result<(), Error> {
        let epoch = epoch.min(self.shared.oldest_open());
        Ok(self.shared.store.forget_before(epoch).await?)
    }

    /// Does what dropping it does, although others may still refer to it.
    pub fn close(&self) {
        self.tasks.lock().abort_all();
        self.shared.store.close();
    }

    /// The open store's file descriptor. The child of a `fork()` must close its copy, which would
    /// keep the store locked after the parent's end.
    pub fn descriptor(&self) -> RawFd {
        self.shared.store.descriptor
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let mut tasks = self.tasks.lock();
        reap(&mut tasks);
        tasks.spawn(task);
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    /// The oldest epoch whose votes a batch may still list.
    fn oldest_open(&self) -> Epoch {
        let late_window = self.client.genesis().limits().late_window;
        self.client.current_epoch().minus(late_window)
    }

    /// Takes charge of a vote, or ends it at once if no look-up could help it.
    fn take(&self, vote: Vote, epoch: Epoch, ended: &UnboundedSender<Voted>) -> Option<Given> {
        let (name, ended) = (&vote.project, ended.clone());
        let mistake = if !self.keys.contains_key(&vote.key) {
            VoteError::NotOurKey
        } else if !Project::is_name(name) && name.parse::<ProjectId>().is_err() {
            Arc::new(Error::UnknownProject(name.clone())).into()
        } else {
            return Some(Given { vote, epoch, ended });
        };
        Given { vote, epoch, ended }.end(Err(mistake));
        None
    }
}

impl Given {
    fn end(self, receipt: Result<Receipt, VoteError>) {
        // The caller need not listen.
        _ = self.ended.send(Voted {
            vote: self.vote,
            epoch: self.epoch,
            receipt,
        });
    }
}

/// Frees the tasks that have ended.
fn reap(tasks: &mut JoinSet<()>) {
    while let Some(ended) = tasks.try_join_next() {
        ended.expect("a fleet's tasks do not panic");
    }
}
