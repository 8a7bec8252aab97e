//! [`Fleet`]: votes with many keys, and loses no vote to a crash.
//!
//! A vote is on the disk before it is signed, and a receipt is before it is reported. The vote stays in
//! the store's *outbox*, as it was given, until the caller has been told how it ended. So after a crash
//! the fleet knows all that it may have signed, and takes up each vote in the outbox as if it were new.
//! Saving a vote that can still be listed waits for no server.

mod confirming;
mod expiry;
mod keys;
mod redeeming;
mod reporting;
mod sending;
mod store;
mod tidying;
mod unheard;
mod waiting;

use std::collections::{BTreeSet, HashMap};
use std::os::fd::RawFd;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tidemark_types::{
    Claim, Epoch, Fate, Hash, Invalid, Project, ProjectId, PublicKey, Receipt, SecretKey,
};
use tokio::sync::mpsc::{Sender, UnboundedSender, channel, unbounded_channel};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;

pub use self::keys::{STORE_NAME, read_keys};
use self::reporting::Given;
pub use self::reporting::Voting;
use self::store::{OutboxRow, Row, Store};
pub use self::store::{SavedVote, StoreError};
use crate::{Client, Error, Failure, Server, SignError, may_be_of_a_later_era};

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

/// Why a vote has no receipt.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum VoteError {
    #[error("that key is not one of the fleet's")]
    NotOurKey,
    #[error(
        "epoch {0} is more than one ahead of the epoch of a block that is made now, by this machine's clock: check the block's time"
    )]
    Early(Epoch),
    #[error("it may have a receipt, which a later run would then report: {0}")]
    Undecided(Box<VoteError>),
    #[error("it may have been counted, but no server proves whether it was: {0}")]
    Unprovable(Box<VoteError>),
    #[error(transparent)]
    LookUp(#[from] Arc<Error>),
    #[error(transparent)]
    Unsigned(#[from] SignError),
    #[error(transparent)]
    NoReceipt(#[from] Failure),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Signs and submits for many keys, and keeps its latest votes and their receipts in one file.
///
/// It never signs two hashes for one key, project and epoch, as long as it has that file, and no
/// whatever else signs with the keys has its client's [shared record](Client::with_shared_record).
/// Dropping it stops its sending, which the next [`open`](Self::open) resumes.
///
/// ```no_run
/// # use tidemark_client::{Client, Fleet, Vote};
/// # async fn run(client: Client, keys: Vec<tidemark_types::SecretKey>, votes: Vec<Vote>)
/// # -> Result<(), tidemark_client::Error> {
/// # let block_time = std::time::SystemTime::now();
/// let client = client.with_shared_record();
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
}

/// What a fleet's tasks need.
struct Shared {
    client: Client,
    store: Store,
    keys: HashMap<PublicKey, SecretKey>,
    /// Takes the saved votes whose numbers must be looked up.
    to_look_up: UnboundedSender<(Row, Given)>,
    /// Those votes, until the store has their numbers or they have failed.
    unnumbered: Mutex<BTreeSet<(Epoch, Row)>>,
    /// Some votes have ended, so the store is probably idle.
    has_delivered: Notify,
    has_tidied: Notify,
    /// Locked while the votes that earlier runs left undecided are settled in the background.
    backlog: Arc<tokio::sync::Mutex<()>>,
    expired_senders: Semaphore,
    fate_reads: Semaphore,
    /// Takes the votes that were reported as undecided.
    to_settle: Sender<unheard::Undecided>,
    expiry: tokio::sync::Mutex<expiry::Expiry>,
}

impl Fleet {
    /// Opens or creates the file `store`, and waits for no server. Saved votes whose end was never
    /// reported are taken up again, however old, and are returned beside the fleet.
    ///
    /// The whole file is read, and is refused if it is damaged.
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
        client.check_shared_record(client.current_epoch())?;
        let (to_look_up, arriving) = unbounded_channel();
        let (to_settle, undecided) = channel(unheard::MOST_UNDECIDED);
        let shared = Arc::new(Shared {
            client: client.clone(),
            keys: keys.into_iter().map(|it| (it.public(), it)).collect(),
            store: Store::open(store, client.genesis().clone()).await?,
            has_delivered: Notify::new(),
            has_tidied: Notify::new(),
            backlog: Arc::default(),
            expired_senders: Semaphore::new(sending::EXPIRED_AT_ONCE),
            fate_reads: Semaphore::new(unheard::FATES_AT_ONCE),
            expiry: Default::default(),
            unnumbered: Mutex::default(),
            to_look_up,
            to_settle,
        });
        let fleet = Self {
            shared: shared.clone(),
            tasks: Mutex::default(),
        };
        // Others must not contradict an earlier run, which may have had another shared record, or none.
        client.record_anyway(&shared.store.claims_from(shared.oldest_open()).await?);

        let (mut rows, left) = (
            shared.store.outbox().await?,
            shared.store.undecided().await?,
        );
        let is_backlog = |row| left.len() > unheard::MOST_AWAITED && left.contains(&row);
        let backlog = Vec::from_iter(rows.extract_if(.., |it| is_backlog(it.0)));
        let (allowed, voting) = shared.resume(rows).await?;
        fleet.spawn(shared.clone().deliver(allowed));
        fleet.spawn(shared.clone().keep_looking_up(arriving));
        fleet.spawn(shared.clone().keep_settling(undecided));
        let has_backlog = shared.backlog.clone().lock_owned().await;
        fleet.spawn(
            shared
                .clone()
                .settle_backlog(backlog)
                .map(|()| drop(has_backlog)),
        );
        fleet.spawn(shared.store.clone().keep_clearing_outbox());
        fleet.spawn(shared.clone().keep_redeeming());
        fleet.spawn(shared.keep_tidying(keep_votes));
        Ok((fleet, voting))
    }

    /// Votes in the epoch of a block with this time. See [`vote_in`](Self::vote_in).
    pub async fn vote(&self, block_time: SystemTime, votes: &[Vote]) -> Result<Voting, Error> {
        let epoch = self.shared.client.epoch_at(block_time)?;
        self.vote_in(epoch, votes).await
    }

    /// Saves votes, and returns once they are on the disk. Each is then sent until it has a receipt,
    /// is refused for good, or is past its late window. Each fails alone, and repeating one is safe.
    pub async fn vote_in(&self, epoch: Epoch, votes: &[Vote]) -> Result<Voting, Error> {
        let (shared, (ended, voting)) = (self.shared.clone(), Voting::new());
        let mut taken = Vec::new();
        for vote in votes {
            let given = Given::new(vote.clone(), epoch, false, &ended);
            match shared.mistake_in(&given) {
                Some(why) => given.end(Err(why), None),
                None => taken.push(given),
            }
        }
        let taken = shared.unexpired(epoch, taken).await?.into_iter();
        let taken = Vec::from_iter(taken.map(|it| (shared.store.new_row(), it)));
        let new = Vec::from_iter(taken.iter().map(|(row, it)| (*row, epoch, it.vote.clone())));
        let (numbered, unnumbered) = shared.number(taken);
        // In a task, what has been saved is sent even if the caller stops waiting.
        let (is_saved, saving) = tokio::sync::oneshot::channel();
        self.spawn(async move {
            match shared.save(new, numbered).await {
                Ok(allowed) => {
                    shared.look_up_later(unnumbered);
                    _ = is_saved.send(Ok(()));
                    shared.deliver(allowed).await;
                }
                Err(why) => _ = is_saved.send(Err(why)),
            }
        });
        (saving.await).map_err(|_| self.shared.store.error(store::CLOSED))??;
        Ok(voting)
    }

    /// An epoch's votes with their receipts, apart from any that have yet to be looked up. Each receipt
    /// is verified again, and left out if a rescue has made it void.
    pub async fn saved(&self, epoch: Epoch) -> Result<Vec<SavedVote>, Error> {
        let mut votes = self.shared.store.votes(epoch).await?;
        for vote in &mut votes {
            let Some(receipt) = &vote.receipt else {
                continue;
            };
            match self.shared.verify_stored(receipt).await {
                Err(Invalid::Replaced) => vote.receipt = None,
                Err(why) if may_be_of_a_later_era(why) => return Err(Error::NotInOffice),
                verdict => verdict?,
            }
        }
        Ok(votes)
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
        (self
            .shared
            .client
            .outcomes_from(claims, &self.shared.home()))
        .await
    }

    /// The same, but a fate that cannot be proved fails alone.
    pub async fn each_fate(&self, claims: &[Claim]) -> Vec<Result<Fate, Arc<Error>>> {
        let shared = &self.shared;
        (shared.client.each_outcome_from(claims, &shared.home())).await
    }

    /// Deletes the votes and receipts before an epoch, so that their space is used again, and signs
    /// nothing more for those epochs. Votes that a batch may still list are kept. The anchor log must
    /// show that none can, so nothing is deleted while it does not answer.
    pub async fn forget_before(&self, epoch: Epoch) -> Result<(), Error> {
        let epoch = epoch.min(self.shared.oldest_unsettled().await);
        Ok(self.shared.store.forget_before(epoch).await?)
    }

    /// How long a program that is ending should give [`finish_tidying`](Self::finish_tidying).
    pub const LAST_TIDYING: std::time::Duration = crate::timers::QUICK_LOOK.saturating_mul(2);

    /// Waits until the fleet has deleted as many of its [surplus votes](Self::open_keeping) as it now can.
    /// A program that exits after each block's votes would otherwise leave it no time to.
    pub async fn finish_tidying(&self) {
        let has_tidied = self.shared.has_tidied.notified();
        self.shared.has_delivered.notify_one();
        if self.shared.store.check_usable().is_ok() {
            has_tidied.await;
        }
    }

    /// Waits until it has asked about the votes that earlier runs left undecided, if those are so many that it
    /// does that in the background.
    pub async fn finish_settling(&self) {
        drop(self.shared.backlog.lock().await);
    }

    /// Does what dropping it does, although others may still refer to it.
    pub fn close(&self) {
        self.tasks.lock().abort_all();
        self.shared.store.close();
        self.shared.has_tidied.notify_waiters();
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
    /// Takes up rows of the outbox again, and returns those votes that can be sent at once.
    async fn resume(
        &self,
        rows: Vec<OutboxRow>,
    ) -> Result<(Vec<sending::Allowed>, Voting), StoreError> {
        let (ended, voting) = Voting::new();
        let given = |(row, epoch, vote)| (row, Given::new(vote, epoch, true, &ended));
        let (numbered, unnumbered) = self.number(rows.into_iter().map(given).collect());
        let allowed = self.save(Vec::new(), numbered).await?;
        self.look_up_later(unnumbered);
        Ok((allowed, voting))
    }

    fn home(&self) -> Server {
        let roster = self.client.roster();
        roster
            .server(self.client.suspects.choice(&self.client, &roster))
            .clone()
    }

    /// The oldest epoch whose votes a batch may still list, by [our clock](Client::vote_ms).
    fn oldest_open(&self) -> Epoch {
        let genesis = self.client.genesis();
        genesis
            .epoch_at(self.client.vote_ms())
            .minus(genesis.limits().late_window)
    }

    /// Whether an epoch's votes are worth another try, by that clock. It may be behind.
    fn is_open(&self, epoch: Epoch) -> bool {
        epoch >= self.oldest_open()
    }

    /// The same for one vote, which also goes on while that clock may be so fast that the vote can still count.
    fn is_in_time(&self, given: &Given) -> bool {
        let cutoff_ms = self.client.genesis().cutoff_ms(given.epoch);
        self.is_open(given.epoch) || self.client.may_be_before(cutoff_ms, given.at)
    }

    /// What is wrong with a vote, if no look-up could help it.
    fn mistake_in(&self, Given { vote, epoch, .. }: &Given) -> Option<VoteError> {
        let name = &vote.project;
        if !self.keys.contains_key(&vote.key) {
            Some(VoteError::NotOurKey)
        } else if !Project::is_name(name) && name.parse::<ProjectId>().is_err() {
            Some(Arc::new(Error::UnknownProject(name.clone())).into())
        } else {
            self.is_far_ahead(*epoch)
                .then_some(VoteError::Early(*epoch))
        }
    }

    fn is_far_ahead(&self, epoch: Epoch) -> bool {
        epoch > self.client.newest_blocks_epoch().next() && !self.client.may_hold(epoch)
    }

    /// Reports a vote whose look-up has run out of time in trouble that may pass. One that was resumed stays in
    /// the outbox, since this run may never have reached a server, or had the right time.
    fn give_up(&self, row: Row, given: Given, why: VoteError) {
        match given.is_resumed {
            true => self.report_undecided(row, given, why),
            false => self.end(row, given, Err(why)),
        }
    }

    fn report_undecided(&self, row: Row, given: Given, why: VoteError) {
        let ticket = self.store.undecided_ticket(row);
        given.end(Err(VoteError::Undecided(why.into())), Some(ticket));
    }

    /// Reports a saved vote, which leaves the outbox once the caller has the report.
    fn end(&self, row: Row, given: Given, receipt: Result<Receipt, VoteError>) {
        given.end(receipt, Some(self.store.ticket(row)));
    }
}

/// Frees the tasks that have ended, or that closing has cancelled.
fn reap(tasks: &mut JoinSet<()>) {
    while let Some(ended) = tasks.try_join_next() {
        let has_panicked = ended.is_err_and(|it| it.is_panic());
        assert!(!has_panicked, "a fleet's tasks do not panic");
    }
}
