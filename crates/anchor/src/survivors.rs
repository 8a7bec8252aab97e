//! Keeps the parcels and entries that operators hand in when they sign a rescue.
//!
//! The one disk that has a receipt's parcel may not be running when the rescued mesh finishes that
//! epoch. So each signer leaves its parcels here, and each validator fetches them when it starts.
//!
//! A liar may have forked its lane, and nothing shows which branch has the receipt. So in each lane of
//! each open epoch the log keeps one chain for each validator, its [`Deposit`], and only ever lengthens
//! it. A parcel is stored once, however many chains have it. Only one branch can get certificates, so a
//! lane's files hold no more than one full lane, and one lead for each validator.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tidemark_store::failed;
use tidemark_types::api::Deposit;
use tidemark_types::files::{sync_folder_of, write_whole};
use tidemark_types::{Epoch, Genesis, Hash, Parcel, ParcelHeader, ValidatorId, decode, encode};

use crate::seldom::Seldom;

const PREFIX: &str = "parcels-";
/// One answer is filled until it has this many bytes.
const ANSWER_BYTES: usize = 1 << 20;
/// `ENFILE` and `EMFILE`. Strangers' connections could cause these, and they say nothing of the disk.
const NO_DESCRIPTOR: [i32; 2] = [23, 24];

pub struct Survivors {
    /// The lock is held while a lane's files are read or changed.
    folder: Mutex<PathBuf>,
}

/// One lane. Its parcels are appended to one file, and its index is then replaced as a whole.
struct Lane {
    path: PathBuf,
    deposits: Vec<Deposit>,
    /// Where each parcel starts and ends in the file.
    places: BTreeMap<Hash, (u64, u64)>,
}

impl Survivors {
    pub fn new(folder: &Path) -> Self {
        Self {
            folder: Mutex::new(folder.to_owned()),
        }
    }

    /// The entries of a batch or one part of them, or nothing if nobody has left them.
    pub fn entries(&self, epoch: Epoch, part: Option<u32>) -> io::Result<Vec<u8>> {
        match fs::read(entries_file(&self.folder.lock(), epoch, part)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            read => read,
        }
    }

    /// Keeps a batch's verified entries, and drops what was left of the epochs before `oldest`.
    pub fn add_entries(
        &self,
        epoch: Epoch,
        part: Option<u32>,
        entries: &[u8],
        oldest: Epoch,
    ) -> io::Result<()> {
        let folder = self.folder.lock();
        drop_before(&folder, oldest)?;
        let path = entries_file(&folder, epoch, part);
        match fs::read(&path).is_ok_and(|held| held == entries) {
            true => sync_folder_of(&path),
            false => write_whole(&path, entries).map_err(io::Error::other),
        }
    }

    /// What each validator has left of a lane.
    pub fn deposits(&self, epoch: Epoch, lane: ValidatorId) -> io::Result<Vec<Deposit>> {
        Ok(Lane::open(&self.folder.lock(), epoch, lane)?.deposits)
    }

    /// The parcel with this hash and some of those before it, last first.
    pub fn ancestry(
        &self,
        (epoch, lane): (Epoch, ValidatorId),
        mut hash: Hash,
    ) -> io::Result<Vec<Parcel>> {
        let mut lane = Lane::open(&self.folder.lock(), epoch, lane)?;
        let (mut answer, mut size) = (Vec::new(), 0);
        while size < ANSWER_BYTES
            && let Some((start, end)) = lane.places.remove(&hash)
        {
            let mut bytes = vec![0; end.saturating_sub(start) as usize];
            File::open(lane.parcels())?.read_exact_at(&mut bytes, start)?;
            // An error here would keep every operator from signing.
            let Ok(parcel) = decode::<Parcel>(&bytes) else {
                static LINE: Seldom = Seldom::new();
                if LINE.is_due() {
                    tracing::error!(%hash, "a parcel that was left for a rescue is damaged");
                }
                break;
            };
            (hash, size) = (parcel.header().previous, size + bytes.len());
            answer.push(parcel);
        }
        Ok(answer)
    }

    /// A lane up to the parcel with this hash, without the submissions, or `None` if we lack any of it.
    pub fn hollow_chain(
        &self,
        (epoch, lane): (Epoch, ValidatorId),
        mut hash: Hash,
    ) -> io::Result<Option<Vec<Parcel>>> {
        let folder = self.folder.lock();
        let (lane, mut chain) = (Lane::open(&folder, epoch, lane)?, Vec::new());
        while hash != Hash::ZERO {
            let Some(mut parcel) = lane.read(hash) else {
                return Ok(None);
            };
            (hash, parcel.submissions) = (parcel.header().previous, Default::default());
            chain.push(parcel);
        }
        chain.reverse();
        Ok(Some(chain))
    }

    /// Keeps a verified chain if it lengthens what its keeper has left of that lane, and drops those of
    /// the epochs before `oldest`. A chain that is offered again mends what our disk has damaged of it.
    /// Its first `known` parcels are our own [hollow](Self::hollow_chain) copies.
    ///
    /// The inner error is a failed write or sync, after which the log must stop.
    pub fn add(
        &self,
        eras: &Genesis,
        (chain, known): (&[Parcel], usize),
        deposit: Deposit,
        oldest: Epoch,
    ) -> io::Result<tidemark_store::Result<()>> {
        let Some(header) = chain.first().map(Parcel::header) else {
            return Ok(Ok(()));
        };
        let hashes = Vec::from_iter(chain.iter().map(|it| it.header().hash()));
        let folder = self.folder.lock();
        drop_before(&folder, oldest)?;
        let mut lane = Lane::open(&folder, header.epoch, header.lane)?;
        let is_replaced = |old: &Deposit| {
            old.keeper == deposit.keeper
                && (hashes.contains(&old.tip) || !old.is_genuine(eras, header.epoch))
        };
        let mut is_repeated = lane.deposits.contains(&deposit);
        lane.deposits.retain(|it| !is_replaced(it));
        if lane.deposits.iter().all(|it| it.keeper != deposit.keeper) {
            lane.deposits.push(deposit);
        } else if lane.places.contains_key(&deposit.tip) {
            // A long lane is offered again from its start, and that must mend it too.
            is_repeated = true;
        } else {
            return Ok(Ok(()));
        }
        let lacking = lane.lacking(eras, chain, known);
        let path = lane.parcels();
        let stored = match is_repeated && lacking.is_empty() {
            // The last run may have stopped before the index's name was on the disk.
            true => sync_folder_of(&path),
            false => lane.store(lacking),
        };
        match stored {
            Err(error) if NO_DESCRIPTOR.map(Some).contains(&error.raw_os_error()) => Err(error),
            stored => Ok(stored.map_err(failed("write", &path))),
        }
    }
}

impl Lane {
    /// The lane is empty if it has no files, or if one of them is cut short.
    fn open(folder: &Path, epoch: Epoch, lane: ValidatorId) -> io::Result<Self> {
        let path = folder.join(format!("{PREFIX}{}-{}", epoch.0, lane.0));
        let read = || {
            let length = fs::metadata(path.with_extension("data"))?.len();
            let index = decode(&fs::read(path.with_extension("index"))?).ok();
            let fits = |(_, places): &(_, BTreeMap<_, (_, u64)>)| {
                places.values().all(|(_, end)| *end <= length)
            };
            io::Result::Ok(index.filter(fits))
        };
        let (deposits, places) = match read() {
            Err(error) if error.kind() == ErrorKind::NotFound => Default::default(),
            index => index?.unwrap_or_default(),
        };
        Ok(Self {
            path,
            deposits,
            places,
        })
    }

    fn parcels(&self) -> PathBuf {
        self.path.with_extension("data")
    }

    /// Our copy of the parcel with this hash, if it can be read.
    fn read(&self, hash: Hash) -> Option<Parcel> {
        let (start, end) = *self.places.get(&hash)?;
        let mut bytes = vec![0; end.saturating_sub(start) as usize];
        let file = File::open(self.parcels()).ok()?;
        file.read_exact_at(&mut bytes, start).ok()?;
        decode(&bytes)
            .ok()
            .filter(|it: &Parcel| it.header().hash() == hash)
    }

    /// The parcels of a verified chain of which we have no sound copy. A copy that merely differs is
    /// not enough, or a liar could fill the disk by signing one header in many ways.
    fn lacking<'a>(&self, eras: &Genesis, chain: &'a [Parcel], known: usize) -> Vec<&'a Parcel> {
        let (before, chain) = chain.split_at(known);
        let ours = Vec::from_iter(chain.iter().map(|it| self.read(it.header().hash())));
        let pairs = || chain.iter().zip(&ours);
        let stored = || pairs().map(|(offered, ours)| ours.as_ref().unwrap_or(offered));
        let ParcelHeader { epoch, lane, .. } = *chain[0].header();
        let is_sound = stored().eq(chain)
            || Parcel::verify_chain_after(known, before.iter().chain(stored()), eras, epoch, lane)
                .is_ok();
        let kept = |offered: &Parcel, ours: &Parcel| is_sound || ours == offered;
        let lacking =
            pairs().filter(|(offered, ours)| !ours.as_ref().is_some_and(|it| kept(offered, it)));
        lacking.map(|(offered, _)| offered).collect()
    }

    /// Appends and syncs these parcels, and then the index that names them.
    fn store(mut self, parcels: Vec<&Parcel>) -> io::Result<()> {
        let mut options = File::options();
        let file = options
            .read(true)
            .write(true)
            .create(true)
            .open(self.parcels())?;
        let mut end = self.places.values().map(|it| it.1).max().unwrap_or(0);
        for parcel in parcels {
            let (bytes, start) = (encode(parcel), end);
            file.write_all_at(&bytes, start)?;
            end += bytes.len() as u64;
            self.places.insert(parcel.header().hash(), (start, end));
        }
        file.sync_all()?;
        let draft = self.path.with_extension("new");
        let mut written = File::create(&draft)?;
        written.write_all(&encode(&(&self.deposits, &self.places)))?;
        written.sync_all()?;
        fs::rename(draft, self.path.with_extension("index"))?;
        sync_folder_of(&self.path)
    }
}

fn entries_file(folder: &Path, epoch: Epoch, part: Option<u32>) -> PathBuf {
    let part = part.map(|it| format!("-{it}")).unwrap_or_default();
    folder.join(format!("{PREFIX}{}-entries{part}", epoch.0))
}

fn drop_before(folder: &Path, oldest: Epoch) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if epoch_of(&path).is_some_and(|epoch| epoch < oldest) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

fn epoch_of(file: &Path) -> Option<Epoch> {
    let name = file.file_name()?.to_str()?.strip_prefix(PREFIX)?;
    name.split_once('-')?.0.parse().ok()
}
