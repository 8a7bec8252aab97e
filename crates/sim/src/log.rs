//! The rules that every run must keep, and the log of a run: its failures and, when it is traced,
//! every event.

use std::collections::BTreeSet;
use std::fmt;

use tidemark_lab::audit::Kind;
use tidemark_protocol::{Message, Packet};
use tidemark_types::{News, ValidatorId};

/// Something that must hold in every run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// One of the five promises.
    Audit(Kind),
    /// An honest validator never sends two conflicting messages, even across crashes.
    OneVoice,
    /// An honest validator sends nothing until the writes that it depends on are on its disk.
    SyncFirst,
    /// An honest validator's digest lists every parcel that it acked.
    AcksListed,
    /// Honest validators are ready for the same pick, and decide the same in each agreement.
    Agreement,
    /// Any receipt or final batch that liars could complete by adding their own signatures to the
    /// honest ones keeps the promises too.
    AnyQuorum,
    /// An honest validator stores only parcels that keep their lane's rules.
    ValidParcels,
    /// An honest validator never accuses another honest validator.
    NoSlander,
    /// An honest validator gives every request exactly one reply, and the right kind.
    Replies,
    /// An honest validator notices when it has lost its disk, and has fully recovered soon after
    /// the storm.
    Recovery,
    /// Nothing that an honest validator sends or signs grows without bound.
    Bounded,
    /// Only what the registrar signed is applied, in order and in time, and batches list only what
    /// their epoch's registry allows.
    Amendments,
    /// An honest validator or observer never denies a batch that has long been final.
    NoStaleDenial,
    /// No message makes an honest validator panic.
    NoPanic,
}

/// A broken rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BrokenRule {
    /// The rule that was broken.
    pub rule: Rule,
    /// What was seen.
    pub evidence: String,
}

impl fmt::Display for BrokenRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.rule, self.evidence)
    }
}

/// Something that a run put the validators through. A test asserts that its situation arose, since a
/// run that misses it passes too. What the validators did about it is a [`Mark`](tidemark_protocol::Mark).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Situation {
    /// A host deleted old batches, and kept those that the anchor log could cut off.
    DeletedUpToTheLogsTail,
    /// A host deleted old batches without keeping those.
    DeletedUpToTheLogsEnd,
    /// A request named the validators that it was sent to.
    TrueCrowd,
    /// A request named validators that it was not sent to.
    FalseCrowd,
    /// A validator refused a liar's submitter for having used up its quota, or its share of the lane.
    LiarWantedMoreRoom,
    /// An honest process was running without a batch that had long been final.
    LongBehind,
    /// A claim in a bundle got a receipt.
    BundleReceipted,
    /// A claim was refused because its bundle could not be taken whole.
    Unbundled,
}

type LogReader<'a> = &'a mut dyn FnMut(fmt::Arguments<'_>);

pub(crate) struct RunLog<'a> {
    pub now: u64,
    pub failures: Vec<BrokenRule>,
    pub situations: BTreeSet<Situation>,
    reader: Option<LogReader<'a>>,
}

impl<'a> RunLog<'a> {
    pub fn new(reader: Option<LogReader<'a>>) -> Self {
        Self {
            now: 0,
            failures: Vec::new(),
            situations: BTreeSet::new(),
            reader,
        }
    }

    pub fn note(&mut self, validator: ValidatorId, what: fmt::Arguments<'_>) {
        self.note_mesh(format_args!("v{validator} {what}"));
    }

    pub fn note_mesh(&mut self, what: fmt::Arguments<'_>) {
        if let Some(reader) = &mut self.reader {
            reader(format_args!(
                "{:>4}.{:03} {what}",
                self.now / 1000,
                self.now % 1000
            ));
        }
    }

    pub fn saw(&mut self, situation: Situation) {
        if self.situations.insert(situation) {
            self.note_mesh(format_args!("{situation:?}"));
        }
    }

    pub fn fail(&mut self, rule: Rule, evidence: fmt::Arguments<'_>) {
        let failure = BrokenRule {
            rule,
            evidence: format!("at {} ms, {evidence}", self.now),
        };
        self.note_mesh(format_args!("FAILED {failure}"));
        self.failures.push(failure);
    }
}

/// News without its signatures.
pub(crate) struct BriefNews<'a>(pub &'a News);

impl fmt::Display for BriefNews<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let latest = self.0.latest.as_ref().map(|signed| signed.header.epoch);
        write!(f, "News({} handovers, {latest:?})", self.0.handovers.len())
    }
}

/// A packet without its signatures and payloads.
pub(crate) struct Brief<'a>(pub &'a Packet);

impl fmt::Display for Brief<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for message in &self.0.messages {
            match message {
                Message::Parcel(..) => write!(f, "Parcel"),
                Message::Pulled(pull, _) | Message::Covered(pull, ..) => {
                    write!(f, "Pulled({pull:?})")
                }
                Message::Ack(epoch, height, _) => write!(f, "Ack(e{epoch} h{height})"),
                Message::Quorum(epoch, height, _) => write!(f, "Quorum(e{epoch} h{height})"),
                Message::Digest(signed) => write!(f, "{:?}", signed.digest),
                Message::BatchSignatures(signatures) => {
                    let first = signatures.first().map(|(hash, _)| hash);
                    write!(f, "BatchSignatures({} from {first:?})", signatures.len())
                }
                Message::Batches(batches) => write!(f, "Batches({})", batches.len()),
                Message::News(news) => write!(f, "{}", BriefNews(news)),
                Message::Recalled(recalled) => {
                    let latest = recalled.latest.as_ref().map(|signed| signed.header.epoch);
                    write!(f, "Recalled({:?}, {latest:?})", recalled.positions)
                }
                other => write!(f, "{other:?}"),
            }?;
            for header in message.parcels().iter().map(|parcel| parcel.header()) {
                let end = if header.closes { " closes" } else { "" };
                let (epoch, lane, height) = (header.epoch, header.lane, header.height);
                write!(
                    f,
                    "[e{epoch} v{lane} h{height} x{} {:?}{end}]",
                    header.count,
                    header.hash()
                )?;
            }
            write!(f, "; ")?;
        }
        Ok(())
    }
}
