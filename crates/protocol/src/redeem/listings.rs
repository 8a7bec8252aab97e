//! Remembers which redeemable claims the batches have listed, for longer than the batches are kept.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidemark_types::api::Settlement;
use tidemark_types::{
    BatchHeader, Claim, Entries, Epoch, FinalBatch, Genesis, Hash, ProjectId, Restart, SubmitterId,
};

/// One call reads at most this many new batches for each rescue.
const BATCHES_AT_ONCE: usize = 256;
/// And it looks again at this many of those whose entries were lost.
const HOLLOW_AT_ONCE: usize = 4;

/// The [redeemable](Genesis::is_redeemable) claims that an archive's batches list. The shell
/// [feeds](Self::catch_up) it, stores it, and [gives](crate::ShellInput::Listings) it to the process.
///
/// It says how far it has read, so an old copy or none at all is safe. It is cheap to clone.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Listings {
    /// The first era of the last rescue whose replaced batches have been forgotten.
    last_rescue: u64,
    /// By the first era of each rescue. A process that cannot read back to one rescue can still serve the next.
    registers: BTreeMap<u64, Register>,
    /// Likewise, the end of the gaps that follow a rescue's reopened epochs, if it gave those up.
    /// The last release's files end before this.
    #[borsh(
        serialize_with = "write_unless_empty",
        deserialize_with = "read_if_any"
    )]
    given_up_before: GivenUp,
}

type GivenUp = BTreeMap<u64, Epoch>;

fn write_unless_empty(ends: &GivenUp, writer: &mut impl io::Write) -> io::Result<()> {
    ends.iter().try_for_each(|it| it.serialize(writer))
}

fn read_if_any(reader: &mut impl io::Read) -> io::Result<GivenUp> {
    let mut rest = Vec::new();
    reader.read_to_end(&mut rest)?;
    rest.chunks(16).map(borsh::from_slice).collect()
}

/// The epochs from which one rescue leaves claims redeemable.
#[derive(Clone, Copy)]
struct Scope<'a> {
    restart: &'a Restart,
    /// After the epochs that it reopened, it gave up all before this one.
    end: Epoch,
}

impl<'a> Scope<'a> {
    fn of(restart: &'a Restart, ends: &GivenUp) -> Self {
        let end = ends.get(&restart.era).copied();
        let end = end.unwrap_or(restart.schedule.newest().epoch.next());
        Self { restart, end }
    }

    fn first_gap(self) -> Epoch {
        self.restart.schedule.newest().epoch.next()
    }

    fn covers(self, genesis: &Genesis, claim: &Claim) -> bool {
        self.restart.reopens_any(claim.window(genesis))
            || (self.first_gap()..self.end).contains(&claim.epoch)
    }
}

/// The listings of the claims that one rescue left redeemable.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Register {
    /// The last batches before the rescue that have yet to be read. They may be on no disk.
    lacking: BTreeSet<Epoch>,
    /// Every other batch that could list one, and is before this epoch, has been read.
    read_before: Epoch,
    /// Those of them whose entries were lost. The entries may yet turn up.
    hollow: VecDeque<Epoch>,
    /// The claims that were listed within their late window, by batch.
    in_window: BTreeMap<Epoch, Arc<Entries>>,
    /// The batch of each claim that was listed after its window.
    redeemed: Arc<BTreeMap<BySubmitter, Epoch>>,
}

type BySubmitter = (SubmitterId, Epoch, ProjectId, Hash);

fn by_submitter(claim: &Claim) -> BySubmitter {
    (claim.submitter, claim.epoch, claim.project, claim.hash)
}

/// After the last epoch that a rescue has reopened, a batch can list such a claim only as late.
fn may_list(restart: &Restart, header: &BatchHeader) -> bool {
    header.entries.count > 0
        && (header.epoch <= restart.schedule.newest().epoch || header.totals.late > 0)
}

impl Listings {
    /// Reads the next batches that the archive has, and returns whether there were any.
    pub fn catch_up(
        &mut self,
        genesis: &Genesis,
        archive: impl Fn(Epoch) -> Option<Arc<FinalBatch>>,
    ) -> bool {
        for restart in genesis.eras().iter().filter_map(|it| it.restart.as_ref()) {
            if restart.era > self.last_rescue {
                self.last_rescue = restart.era;
                (self.registers.values_mut()).for_each(|it| it.forget_from(restart.epoch));
            }
        }
        let read = |epoch| archive(epoch).filter(|it| genesis.replaced_from(it.header()).is_none());
        let mut has_read = false;
        for restart in genesis.redeemable_restarts() {
            let oldest = restart.epoch.minus(genesis.limits().late_window);
            let mut scope = Scope::of(restart, &self.given_up_before);
            let register = self
                .registers
                .entry(restart.era)
                .or_insert_with(|| Register {
                    lacking: (oldest.0..restart.epoch.0).map(Epoch).collect(),
                    read_before: restart.epoch,
                    ..Register::default()
                });
            for batch in register.lacking.clone().into_iter().filter_map(read) {
                register.note(genesis, scope, &batch);
                has_read |= register.lacking.remove(&batch.epoch());
            }
            let again = register.hollow.len().min(HOLLOW_AT_ONCE);
            for epoch in Vec::from_iter(register.hollow.drain(..again)) {
                match read(epoch).filter(|it| !it.is_hollow()) {
                    Some(batch) => {
                        register.note(genesis, scope, &batch);
                        has_read = true;
                    }
                    None => register.hollow.push_back(epoch),
                }
            }
            let unread = (register.read_before.0..).map(Epoch).take(BATCHES_AT_ONCE);
            for batch in unread.map_while(read) {
                let header = batch.header();
                let end = Settlement::first_successor(header);
                if header.is_gap()
                    && header.is_given_up()
                    && (header.epoch..end).contains(&scope.end)
                {
                    scope.end = end;
                    self.given_up_before.insert(restart.era, end);
                }
                register.note(genesis, scope, &batch);
                (register.read_before, has_read) = (batch.epoch().next(), true);
            }
        }
        has_read
    }

    /// For each rescue, the next batch to read. If the archive has it, it must not delete it yet.
    pub fn unread(&self) -> impl Iterator<Item = Epoch> {
        self.registers.values().map(|it| it.read_before)
    }

    /// Runs of at most `count` batches to read next. Each rescue has one that goes on from it, and one that
    /// goes back from it. A run's later batches are of no use without its first.
    pub fn wanted(&self, count: usize) -> Vec<Vec<Epoch>> {
        let runs = |it: &Register| {
            let later = (it.read_before.0..).map(Epoch).take(count).collect();
            [
                later,
                it.lacking.iter().rev().take(count).copied().collect(),
            ]
        };
        self.registers.values().flat_map(runs).collect()
    }

    /// Whether a batch could list a redeemable claim. If not, it may be read without its entries.
    pub fn needs_entries(genesis: &Genesis, header: &BatchHeader) -> bool {
        (genesis.redeemable_restarts()).any(|it| may_list(it, header))
    }

    /// The batch that is known to list this claim after its window.
    pub fn redeemed_in(&self, claim: &Claim) -> Option<Epoch> {
        let mut registers = self.registers.values();
        registers.find_map(|it| it.redeemed.get(&by_submitter(claim)).copied())
    }

    /// Whether a batch is known to list this redeemable claim.
    pub fn lists(&self, claim: &Claim) -> bool {
        let registers = self.registers.values();
        let mut batches = registers.flat_map(|it| it.in_window.range(claim.epoch..));
        batches.any(|it| it.1.position(claim).is_ok()) || self.redeemed_in(claim).is_some()
    }

    /// Whether a batch has yet to list this claim, and still may after its window, as far as is known.
    pub fn may_redeem(&self, genesis: &Genesis, claim: &Claim) -> bool {
        let is_covered =
            genesis.is_redeemable(claim) || self.is_given_up(genesis, claim.epoch) != Some(false);
        is_covered && !self.lists(claim)
    }

    /// Whether a rescue reopened this epoch, or gave it up as a gap after those that it reopened. That is not
    /// known until the first such gap has been read.
    pub(super) fn is_given_up(&self, genesis: &Genesis, epoch: Epoch) -> Option<bool> {
        let earlier = || self.scopes(genesis).filter(|it| it.first_gap() <= epoch);
        if genesis.redeems_receipts_of(epoch) || earlier().any(|it| epoch < it.end) {
            return Some(true);
        }
        let is_read = |it: Scope| {
            (self.registers.get(&it.restart.era))
                .is_some_and(|its| its.read_before > it.first_gap())
        };
        earlier().last().is_none_or(is_read).then_some(false)
    }

    fn scopes<'a>(&'a self, genesis: &'a Genesis) -> impl Iterator<Item = Scope<'a>> {
        (genesis.redeemable_restarts()).map(|it| Scope::of(it, &self.given_up_before))
    }

    /// The epoch before which every batch has been searched for this claim, if it is redeemable.
    pub fn searched_before(&self, genesis: &Genesis, claim: &Claim) -> Option<Epoch> {
        let covering = self.scopes(genesis).filter(|it| it.covers(genesis, claim));
        let registers = covering.filter_map(|it| self.registers.get(&it.restart.era));
        let whole = registers.filter(|it| it.lacking.last() < Some(&claim.epoch));
        whole.map(|it| it.read_before).max()
    }

    /// How many of a submitter's claims for an epoch have been listed after their window.
    pub(super) fn count_redeemed(&self, submitter: SubmitterId, epoch: Epoch) -> usize {
        let first = |epoch| (submitter, epoch, ProjectId(0), Hash::ZERO);
        let count = |it: &Register| it.redeemed.range(first(epoch)..first(epoch.next())).count();
        self.registers.values().map(count).max().unwrap_or(0)
    }
}

impl Register {
    fn note(&mut self, genesis: &Genesis, scope: Scope, batch: &FinalBatch) {
        let epoch = batch.epoch();
        if !may_list(scope.restart, batch.header()) {
            return;
        }
        if batch.is_hollow() {
            return self.hollow.push_back(epoch);
        }
        let mut in_window = Vec::new();
        for entry in batch.entries.iter() {
            match entry.claim.window(genesis) {
                _ if !scope.covers(genesis, &entry.claim) => {}
                window if window.contains(&epoch) => in_window.push(entry),
                _ => {
                    _ = Arc::make_mut(&mut self.redeemed).insert(by_submitter(&entry.claim), epoch)
                }
            }
        }
        if !in_window.is_empty() {
            (self.in_window).insert(epoch, Arc::new(Entries::from_iter(in_window)));
        }
    }

    /// Forgets the batches that a later rescue has replaced.
    fn forget_from(&mut self, epoch: Epoch) {
        self.read_before = self.read_before.min(epoch);
        self.hollow.retain(|it| *it < epoch);
        self.in_window.retain(|it, _| *it < epoch);
        Arc::make_mut(&mut self.redeemed).retain(|_, it| *it < epoch);
    }
}
