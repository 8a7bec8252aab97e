//! The anchor log's storage, and the checks that an offered batch must pass.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use parking_lot::{Mutex, RwLock};
use tidemark_http::Library;
use tidemark_store::{Archive, Folder, Label};
use tidemark_types::api::{Offer, Rival};
use tidemark_types::{Epoch, Genesis, Hash, Invalid, SignedHeader, decode, encode};
use tokio::sync::watch;

/// The most rivals to record. One is enough to prove that more than f validators lied, and those
/// validators could sign enough others to fill the disk.
const MAX_RIVALS: usize = 1000;
/// Fewer batches than this are not worth another thread.
const BATCHES_A_THREAD: usize = 64;

const OURS: &str = "the log decodes what it encoded";

/// Why an offer was not accepted in full. Valid batches before the named epoch may still have been
/// stored.
#[derive(Debug)]
pub enum Rejection {
    /// The offered batches do not form a chain, or this epoch's batch fails a check.
    Invalid(Epoch, Invalid),
    /// The offer would leave a hole. The value is the epoch that the log needs next.
    OutOfOrder(Epoch),
    /// This batch is signed by a quorum and contradicts the log.
    Rival(Epoch),
    /// The disk failed.
    Disk(tidemark_store::Error),
    /// The disk failed earlier, and nothing more may be written.
    Stopped,
}

/// Final batches from epoch 0 on, each linked to the one before. Nothing in it is ever replaced.
pub struct Log {
    genesis: Genesis,
    /// The genesis, with the eras that the handovers announce.
    eras: RwLock<Arc<Genesis>>,
    /// A copy of each handover, so that the log need not read every batch at startup to learn the
    /// eras. The copy is written before its batch.
    handovers: Archive,
    batches: Archive,
    rivals: Archive,
    /// The amendments that the batches name.
    pub library: Library,
    /// `None` once a write has failed, which stops all further writes.
    writer: Mutex<Option<LogWriter>>,
    next: watch::Sender<Epoch>,
    _folder: Folder,
}

struct LogWriter {
    /// The hash of the last anchored header, which the next batch must name as its predecessor.
    tip: Hash,
    /// The hashes of the rival headers that have been recorded.
    rivals: HashSet<Hash>,
}

impl Log {
    /// Opens the log in a folder, or starts an empty one.
    pub fn open(genesis: Genesis, path: &Path) -> tidemark_store::Result<Self> {
        let label = Label {
            format: "anchor log 2",
            genesis: genesis.hash().0,
            key: None,
        };
        let folder = Folder::open(path, label)?;
        let batches = Archive::open(&folder, "batches")?;
        let (handovers, mut eras) = (Archive::open(&folder, "handovers")?, genesis.clone());
        for record in (0..).map_while(|number| handovers.read(number).transpose()) {
            eras.follow_trusted(&decode(&record?).expect(OURS))
                .expect("it was followed before");
        }
        let mut log = Self {
            library: Library::open(&folder, &genesis)?,
            genesis,
            eras: RwLock::new(Arc::new(eras)),
            handovers,
            next: watch::Sender::new(Epoch(batches.count())),
            batches,
            rivals: Archive::open(&folder, "rivals")?,
            writer: Mutex::default(),
            _folder: folder,
        };
        let tip = match log.next().0.checked_sub(1) {
            Some(last) => log.read(Epoch(last))?.batch.header.hash(),
            None => log.genesis.hash(),
        };
        let rivals = log
            .rivals()?
            .iter()
            .map(|rival| rival.rejected.header.hash())
            .collect();
        *log.writer.get_mut() = Some(LogWriter { tip, rivals });
        Ok(log)
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The genesis, with every era that the log's batches have announced.
    pub fn eras(&self) -> Arc<Genesis> {
        self.eras.read().clone()
    }

    /// The first epoch that is not anchored.
    pub fn next(&self) -> Epoch {
        *self.next.borrow()
    }

    /// A channel that follows [`next`](Self::next). It advances only after a batch is synced.
    pub fn watch(&self) -> watch::Receiver<Epoch> {
        self.next.subscribe()
    }

    /// How much of the disk the batches take.
    pub fn bytes(&self) -> u64 {
        self.batches.bytes()
    }

    /// An anchored batch.
    pub fn read(&self, epoch: Epoch) -> tidemark_store::Result<Offer> {
        let record = self
            .batches
            .read(epoch.0)?
            .expect("only anchored epochs are read");
        Ok(decode(&record).expect(OURS))
    }

    pub fn rival_count(&self) -> u64 {
        self.rivals.count()
    }

    /// Every rival on record, oldest first.
    pub fn rivals(&self) -> tidemark_store::Result<Vec<Rival>> {
        let records = (0..).map_while(|number| self.rivals.read(number).transpose());
        records
            .map(|record| Ok(decode(&record?).expect(OURS)))
            .collect()
    }

    /// Appends consecutive batches, skipping any that the log already holds. On success all of them
    /// are on disk.
    pub fn offer(&self, offers: &[Offer]) -> Result<(), Rejection> {
        for (before, after) in offers.iter().zip(offers.iter().skip(1)) {
            let (before, after) = (&before.batch.header, &after.batch.header);
            if after.epoch != before.epoch.next() || after.previous != before.hash() {
                return Err(Rejection::Invalid(after.epoch, Invalid::Coverage));
            }
        }
        // Every validator offers the same batches at about the same time. Verifying under the lock
        // means that only the first offer is verified, and the others are recognised as repeats.
        let mut slot = self.writer.lock();
        let mut writer = slot.take().ok_or(Rejection::Stopped)?;
        // A handover changes who signs the later batches, so those can be verified only after the
        // handover has been stored.
        let mut runs = offers.split_inclusive(|offer| offer.batch.header.handover.is_some());
        let outcome = runs.try_for_each(|run| self.extend(&mut writer, run));
        if !outcome.as_ref().is_err_and(Rejection::is_fatal) {
            *slot = Some(writer);
        }
        outcome
    }

    fn extend(&self, writer: &mut LogWriter, offers: &[Offer]) -> Result<(), Rejection> {
        let next = self.next();
        let (repeats, fresh) =
            offers.split_at(offers.partition_point(|offer| offer.batch.header.epoch < next));

        // The offers form a hash chain, so if the last repeated batch matches the log, so do all
        // those before it.
        if let Some(Offer { batch: last, .. }) = repeats.last() {
            let hash = last.header.hash();
            if hash != writer.tip {
                let anchored = self.read(last.header.epoch)?.batch;
                if hash != anchored.header.hash() {
                    return self.reject_rival(writer, anchored, last);
                }
            }
        }

        let Some(Offer { batch: first, .. }) = fresh.first() else {
            return Ok(());
        };
        if first.header.epoch > next {
            return Err(Rejection::OutOfOrder(next));
        }
        if first.header.previous != writer.tip {
            let before = next
                .0
                .checked_sub(1)
                .ok_or(Rejection::Invalid(next, Invalid::Coverage))?;
            return self.reject_rival(writer, self.read(Epoch(before))?.batch, first);
        }

        // Store the valid batches even if a later one is invalid. Otherwise an attacker could make
        // us verify the same batches again and again.
        let fault = self.first_fault(fresh);
        let sound = &fresh[..fault.map_or(fresh.len(), |(epoch, _)| (epoch.0 - next.0) as usize)];
        if let Some(last) = sound.last() {
            self.learn(&last.batch)?;
            self.batches
                .append(&sound.iter().map(encode).collect::<Vec<_>>())?;
            writer.tip = last.batch.header.hash();
            self.next.send_replace(Epoch(self.batches.count()));
            tracing::info!(from = next.0, to = last.batch.header.epoch.0, hash = %writer.tip, "anchored");
        }
        fault.map_or(Ok(()), |(epoch, why)| Err(Rejection::Invalid(epoch, why)))
    }

    /// If a verified header is a handover, stores a copy of it and adds the era that it announces.
    fn learn(&self, signed: &SignedHeader) -> Result<(), Rejection> {
        let mut eras = Genesis::clone(&self.eras());
        let invalid = |why| Rejection::Invalid(signed.header.epoch, why);
        if eras.follow_trusted(signed).map_err(invalid)? {
            self.handovers.append(&[encode(signed)])?;
            *self.eras.write() = Arc::new(eras);
        }
        Ok(())
    }

    /// Verifies the offers' signatures and results, and returns the first failure. It uses every
    /// core for a long list, because all the gaps of an outage arrive at once.
    fn first_fault(&self, offers: &[Offer]) -> Option<(Epoch, Invalid)> {
        let eras = self.eras();
        let check = |share: &[Offer]| {
            share.iter().find_map(|Offer { batch, results }| {
                let signed = batch.verify(&eras);
                let why = signed
                    .and_then(|()| batch.header.verify_results(results))
                    .err()?;
                Some((batch.header.epoch, why))
            })
        };
        if offers.len() <= BATCHES_A_THREAD {
            return check(offers);
        }
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let shares = offers.chunks(offers.len().div_ceil(cores).max(BATCHES_A_THREAD));
        thread::scope(|scope| {
            let threads: Vec<_> = shares.map(|share| scope.spawn(|| check(share))).collect();
            threads
                .into_iter()
                .find_map(|thread| thread.join().expect("checks do not panic"))
        })
    }

    /// Rejects a header that contradicts the log. If a quorum really signed it, records both
    /// headers as proof.
    fn reject_rival(
        &self,
        writer: &mut LogWriter,
        anchored: SignedHeader,
        rejected: &SignedHeader,
    ) -> Result<(), Rejection> {
        let epoch = rejected.header.epoch;
        rejected
            .verify(&self.eras())
            .map_err(|why| Rejection::Invalid(epoch, why))?;
        let hash = rejected.header.hash();
        if writer.rivals.len() < MAX_RIVALS && writer.rivals.insert(hash) {
            self.rivals.append(&[encode(&Rival {
                anchored,
                rejected: rejected.clone(),
            })])?;
            tracing::error!(epoch = epoch.0, %hash, "rejected a rival batch that a quorum signed");
        }
        Err(Rejection::Rival(epoch))
    }
}

impl Rejection {
    /// Whether the process must stop. A disk error is fatal, except for one damaged record, which
    /// is no reason to stop serving the others.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Disk(error) if !matches!(error, tidemark_store::Error::Damaged { .. }))
    }
}

impl From<tidemark_store::Error> for Rejection {
    fn from(error: tidemark_store::Error) -> Self {
        Self::Disk(error)
    }
}
