//! A validator cannot tell by itself that its disk is old, so its peers remember for it.
//!
//! Everything that it sends carries its signed [`Position`], and each peer keeps the latest. At
//! every start it goes through these [stages](RecoveryStage) before it packs, acks, votes or answers a client:
//!
//! 1. **Recalling.** It asks a quorum for its position, and for their highest final batch.
//! 2. **Announcing.** It writes a new incarnation, and waits until a quorum has stored that.
//! 3. **Running**, once it has caught up. If its disk was empty, or behind a position that a peer
//!    shows, it has [forgotten](DiskTrust::Forgotten): it first sits out every epoch that it can have touched.
//!
//! No clock is involved. Epochs are counted in agreements, because gaps are never voted in.

mod stages;
#[cfg(test)]
mod tests;
mod witness;

use tidemark_types::{Domain, Epoch, Invalid, ValidatorId, ValidatorSet};

use self::stages::{Announcing, Recalling, RecoveryStage};
pub(crate) use self::witness::Witness;
use crate::context::Context;
use crate::event::{Fault, Mark, Phase};
use crate::ledger::Ledger;
use crate::message::{Message, Recalled};
use crate::position::{Archived, Position, RestartState, SignedPosition};
use crate::record::Record;

/// A validator with a sound disk that has missed more agreements than this skips them, and fills them
/// in later. One that has missed fewer fetches them in order, so that its archive never has a gap.
const MOST_MISSED: u64 = 100;

pub(crate) struct Recovery {
    stage: RecoveryStage,
    disk_trust: DiskTrust,
    goal: CatchUpGoal,
    restart_state: RestartState,
    signed: Option<SignedPosition>,
    /// Goes with our questions, and changes whenever earlier answers must stop counting.
    nonce: u64,
    /// The disk's position at this start, or the latest that a peer has shown beyond it.
    found: Position,
    /// The highest incarnation that we have used, as far as anyone has shown.
    highest_incarnation: u64,
    /// The peers that have answered in this run, and will have shown anything that they remember.
    answered: ValidatorSet,
}

/// What a validator believes of the disk that it started on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DiskTrust {
    /// Nothing so far shows that the disk lacks anything.
    Intact,
    /// The disk was empty, old or damaged, so the validator may have said things that it cannot recall.
    Forgotten,
    /// An operator has ordered it to take the disk as current, whatever peers remember.
    Rescued,
}

impl DiskTrust {
    /// What the disk shows by itself, before any peer is asked.
    fn of(restart_state: Option<RestartState>, ledger: &Ledger) -> Self {
        match restart_state.map(|restart_state| restart_state.archived) {
            Some(Archived::Before(epoch)) if epoch <= ledger.next_epoch() => Self::Intact,
            _ => Self::Forgotten,
        }
    }
}

/// How far the ledger must get before the validator serves.
#[derive(Default)]
struct CatchUpGoal {
    /// The agreements in the highest final batch that anyone has shown.
    agreements: u64,
    /// The epoch of that batch.
    epoch: Epoch,
    /// The first epoch that is not final at f + 1 answerers.
    next_epoch: Epoch,
}

impl CatchUpGoal {
    fn is_reached_by(&self, ledger: &Ledger, is_just_rescued: bool) -> bool {
        // Only its signers' word says that the highest batch shown can be had. The one before it can.
        let is_near_highest = ledger.schedule().agreements + 1 >= self.agreements;
        // A liar may show a batch that a rescue replaced, and nobody else has the one before that.
        let may_be_replaced = is_just_rescued || ledger.next_epoch() > self.epoch;
        ledger.is_whole()
            && (is_near_highest || may_be_replaced)
            && ledger.next_epoch() >= self.next_epoch
    }
}

impl Recovery {
    /// `restart_state` is the last in the write-ahead log, if it has any.
    pub fn new(
        cx: &Context,
        ledger: &Ledger,
        restart_state: Option<RestartState>,
        rescued: bool,
        nonce: u64,
    ) -> Self {
        let disk_trust = if rescued {
            DiskTrust::Rescued
        } else {
            DiskTrust::of(restart_state, ledger)
        };
        let mut restart_state = restart_state.unwrap_or_default();
        if rescued {
            (restart_state.sit_out, restart_state.silent) =
                (0, beyond_reach(cx, ledger.schedule().agreements));
        }
        Self {
            stage: RecoveryStage::Recalling(Recalling::default()),
            disk_trust,
            goal: CatchUpGoal::default(),
            restart_state,
            signed: None,
            nonce,
            found: restart_state.position,
            highest_incarnation: restart_state.position.incarnation,
            answered: ValidatorSet::EMPTY,
        }
    }

    pub fn phase(&self, ledger: &Ledger) -> Phase {
        let is_just_rescued = self.is_just_rescued(ledger);
        match self.stage {
            _ if self.has_forgotten(ledger) => Phase::Recovering,
            RecoveryStage::Recalling(_) | RecoveryStage::Announcing(_) => Phase::Starting,
            RecoveryStage::Running if self.goal.is_reached_by(ledger, is_just_rescued) => {
                Phase::Serving
            }
            RecoveryStage::Running => Phase::CatchingUp,
        }
    }

    /// Whether the start is over, so that batches may be written.
    pub fn has_started(&self) -> bool {
        matches!(self.stage, RecoveryStage::Running)
    }

    /// Whether it has forgotten something, and has yet to sit out all the epochs that it may concern.
    pub fn has_forgotten(&self, ledger: &Ledger) -> bool {
        let is_sitting_out = ledger.schedule().agreements < self.restart_state.sit_out;
        is_sitting_out || self.disk_trust == DiskTrust::Forgotten && !self.has_started()
    }

    /// Whether it should get to the present first, and fetch what it has missed afterwards.
    pub fn is_far_behind(&self, ledger: &Ledger) -> bool {
        self.has_forgotten(ledger)
            || ledger.schedule().agreements + MOST_MISSED < self.goal.agreements
    }

    /// How many agreements there were at the last rescue, or none if there has been no rescue.
    pub fn rescued_at(&self, cx: &Context) -> u64 {
        self.restart_state
            .silent
            .saturating_sub(beyond_reach(cx, 0))
    }

    /// Whether the next batch may be for an epoch that was final before the last rescue, too.
    ///
    /// The first agreement after a rescue opens an epoch that has not ended yet, so the rescue
    /// replaced no batch of it. That epoch is agreed `window` agreements later.
    pub fn is_just_rescued(&self, ledger: &Ledger) -> bool {
        ledger.schedule().agreements < self.restart_state.silent
    }

    /// The first epoch in which our lane may have parcels.
    pub fn silent_before(&self, ledger: &Ledger) -> Epoch {
        let schedule = ledger.schedule();
        let silent = self
            .restart_state
            .silent
            .saturating_sub(schedule.agreements);
        schedule
            .open
            .get(silent as usize)
            .map_or(Epoch(u64::MAX), |terms| terms.epoch)
    }

    /// Asks those of `peers` whose answer we still need.
    pub fn ask(&self, cx: &mut Context, peers: ValidatorSet) {
        let done = match &self.stage {
            RecoveryStage::Recalling(recalling) => recalling.answered(),
            RecoveryStage::Announcing(announcing) => announcing.stored(),
            RecoveryStage::Running => self.answered,
        };
        cx.multicast(peers - done, Message::Recall(self.nonce));
    }

    pub fn on_recalled(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        from: ValidatorId,
        answer: &Recalled,
    ) {
        if answer.nonce != self.nonce {
            return;
        }
        let key = cx.key.public();
        let mut shown = answer.positions.iter().flatten();
        if !shown.clone().all(|shown| {
            key.verify(
                &cx.genesis,
                Domain::Position,
                &shown.position,
                &shown.signature,
            )
        }) {
            return cx.blame(from, Fault::BadHistory);
        }
        self.answered.insert(from);
        shown
            .clone()
            .for_each(|shown| self.compare(cx, ledger, shown.position));
        // A position that it showed may just have sent us back to the start, with a new nonce.
        if answer.forgotten || answer.nonce != self.nonce {
            return;
        }

        match &mut self.stage {
            RecoveryStage::Recalling(recalling) => {
                let mut next_epoch = Epoch(0);
                if let Some(latest) = &answer.latest {
                    let agreements = latest.header.schedule.agreements;
                    match (agreements > self.goal.agreements).then(|| latest.verify(&cx.genesis)) {
                        // The answerer may be honest, and know of a handover that we have yet to hear of.
                        Some(Err(Invalid::Era)) => return,
                        Some(Err(_)) => return cx.blame(from, Fault::BadHistory),
                        _ => {}
                    }
                    if agreements > self.goal.agreements {
                        (self.goal.agreements, self.goal.epoch) = (agreements, latest.header.epoch);
                    }
                    next_epoch = latest.header.epoch.next();
                }
                if let Some(reached) = recalling.count(cx.committee(), from, next_epoch) {
                    self.goal.next_epoch = reached;
                    self.incarnate(cx, ledger);
                }
            }
            RecoveryStage::Announcing(announcing) => {
                let ours = self.restart_state.position.incarnation;
                if shown.any(|shown| shown.position.incarnation == ours)
                    && announcing.count(cx.committee(), from)
                {
                    self.stage = RecoveryStage::Running;
                }
            }
            RecoveryStage::Running => {}
        }
    }

    /// Weighs a position that we once signed against the disk as we found it.
    fn compare(&mut self, cx: &mut Context, ledger: &Ledger, shown: Position) {
        let recalling = matches!(self.stage, RecoveryStage::Recalling(_));
        let current = self.restart_state.position.incarnation;
        if shown <= self.found || !recalling && shown.incarnation == current {
            return;
        }
        self.found = shown;
        self.highest_incarnation = self.highest_incarnation.max(shown.incarnation);
        let news = self.disk_trust == DiskTrust::Intact;
        if news {
            self.disk_trust = DiskTrust::Forgotten;
        }
        // A late witness sends us back to the start, since we need the highest final batch as of now.
        if !recalling && (news || shown.incarnation > current) {
            self.nonce = self.nonce.wrapping_add(1);
            self.stage = RecoveryStage::Recalling(Recalling::default());
            // Our position has already passed the witness's, so only the disk can tell a later start.
            self.bind(cx, ledger);
        }
    }

    /// Ends the recalling: decides how long to sit out, and writes a new incarnation.
    fn incarnate(&mut self, cx: &mut Context, ledger: &Ledger) {
        if self.disk_trust == DiskTrust::Forgotten {
            cx.mark(Mark::Forgot);
            // Our committee need not know of the batches that the one before it signed.
            let reported = self.goal.agreements.max(cx.genesis.era().agreements_before);
            self.restart_state.sit_out =
                beyond_reach(cx, reported.max(ledger.schedule().agreements));
        }
        self.highest_incarnation += 1;
        self.restart_state.position = Position {
            incarnation: self.highest_incarnation,
            step: 0,
        };
        self.stage = RecoveryStage::Announcing(Announcing::default());
        self.bind(cx, ledger);
        self.ask(cx, cx.peers());
    }

    /// Moves the position past everything written in this step.
    pub fn bind(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.restart_state.position.step += 1;
        self.restart_state.archived = match (self.disk_trust, &self.stage) {
            (DiskTrust::Forgotten, RecoveryStage::Recalling(_)) => Archived::Forgotten,
            _ => Archived::Before(ledger.next_epoch()),
        };
        let position = self.restart_state.position;
        self.signed = Some(SignedPosition {
            position,
            signature: cx.sign(Domain::Position, &position),
        });
        cx.write(Record::RestartState(self.restart_state));
    }

    /// The position that goes with everything that we send.
    pub fn position(&self) -> Option<SignedPosition> {
        self.signed
    }
}

/// A count of agreements past every epoch that a validator can have touched, given the highest that
/// a quorum reports. It may have held one final batch more than they do, and acted in the window after that.
fn beyond_reach(cx: &Context, agreements: u64) -> u64 {
    agreements + u64::from(cx.limits().window) + 1
}
