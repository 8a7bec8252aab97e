//! A validator cannot tell by itself that its disk is old, so its peers remember for it.
//!
//! Everything that it sends carries its signed [`Position`], and each peer keeps the latest. At
//! every start it goes through these stages before it packs, acks, votes or answers a client:
//!
//! 1. **Recalling.** It asks a quorum for its position, and for their highest final batch.
//! 2. **Announcing.** It writes a new incarnation, and waits until a quorum has stored that.
//! 3. **Running**, once it has caught up. If its disk was empty, or behind a position that a peer
//!    shows, it has *forgotten*: it first sits out every epoch that it can have touched.
//!
//! No clock is involved. Epochs are counted in agreements, because gaps are never voted in.

use std::collections::BTreeMap;

use tidemark_types::{Domain, Epoch, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::ledger::Ledger;
use crate::{Fault, Mark, Message, Phase, Position, Recalled, Record, SignedPosition, Standing};

pub(crate) struct Recovery {
    standing: Standing,
    signed: Option<SignedPosition>,
    stage: Stage,
    nonce: u64,
    /// The disk's position at this start. A peer that shows a later one proves it old.
    found: Position,
    /// Whether it was found old, empty or damaged.
    forgot: bool,
    /// An operator has ordered us to take the disk as current.
    rescued: bool,
    /// The highest incarnation that any peer has shown.
    highest: u64,
    /// The peers that have answered in this run, and will have shown anything that they remember.
    answered: ValidatorSet,
    /// How far the ledger must get before we serve.
    goal: Goal,
}

enum Stage {
    /// With each answerer's first epoch that is not final.
    Recalling(BTreeMap<ValidatorId, Epoch>),
    /// With the peers that have stored our incarnation.
    Announcing(ValidatorSet),
    Running,
}

#[derive(Default)]
struct Goal {
    /// The agreements in the highest final batch that anyone has shown.
    agreements: u64,
    /// The first epoch that is not final at f + 1 answerers.
    next_epoch: Epoch,
}

impl Recovery {
    /// `standing` is the last in the journal, if it has any.
    pub fn new(
        cx: &Context,
        ledger: &Ledger,
        standing: Option<Standing>,
        rescued: bool,
        nonce: u64,
    ) -> Self {
        let forgot =
            !rescued && standing.is_none_or(|standing| standing.next_epoch > ledger.next_epoch());
        let mut standing = standing.unwrap_or_default();
        if rescued {
            (standing.sit_out, standing.silent) =
                (0, beyond_reach(cx, ledger.schedule().agreements));
        }
        Self {
            standing,
            signed: None,
            stage: Stage::Recalling(BTreeMap::new()),
            nonce,
            found: standing.position,
            forgot,
            rescued,
            highest: standing.position.incarnation,
            answered: ValidatorSet::EMPTY,
            goal: Goal::default(),
        }
    }

    pub fn phase(&self, ledger: &Ledger) -> Phase {
        // Only its signers' word says that the highest batch shown can be had. The one before it can.
        let behind = ledger.schedule().agreements + 1 < self.goal.agreements
            || ledger.next_epoch() < self.goal.next_epoch;
        match self.stage {
            _ if self.has_forgotten(ledger) => Phase::Recovering,
            Stage::Recalling(_) | Stage::Announcing(_) => Phase::Starting,
            Stage::Running if behind => Phase::CatchingUp,
            Stage::Running => Phase::Serving,
        }
    }

    /// Whether the start is over, so that batches may be written.
    pub fn has_started(&self) -> bool {
        matches!(self.stage, Stage::Running)
    }

    pub fn has_forgotten(&self, ledger: &Ledger) -> bool {
        self.forgot && !self.has_started() || ledger.schedule().agreements < self.standing.sit_out
    }

    /// How many agreements there were at the last rescue, or none if there has been no rescue.
    pub fn rescued_at(&self, cx: &Context) -> u64 {
        self.standing.silent.saturating_sub(beyond_reach(cx, 0))
    }

    /// The first epoch in which our lane may have parcels.
    pub fn silent_before(&self, ledger: &Ledger) -> Epoch {
        let schedule = ledger.schedule();
        let silent = self.standing.silent.saturating_sub(schedule.agreements);
        schedule.open.get(silent as usize).map_or(Epoch(u64::MAX), |terms| terms.epoch)
    }

    /// Asks those of `peers` whose answer we still need.
    pub fn ask(&self, cx: &mut Context, peers: ValidatorSet) {
        let done = match &self.stage {
            Stage::Recalling(answers) => answers.keys().copied().collect(),
            Stage::Announcing(stored) => *stored,
            Stage::Running => self.answered,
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
        let shown = answer.positions.iter().flatten();
        if !shown.clone().all(|shown| {
            key.verify(&cx.genesis, Domain::Position, &shown.position, &shown.signature)
        }) {
            return cx.blame(from, Fault::BadHistory);
        }
        self.answered.insert(from);
        shown.clone().for_each(|shown| self.compare(cx, ledger, shown.position));

        match &mut self.stage {
            _ if answer.forgotten || answer.nonce != self.nonce => {}
            Stage::Recalling(answers) => {
                let mut next_epoch = Epoch(0);
                if let Some(latest) = &answer.latest {
                    let agreements = latest.header.schedule.agreements;
                    if agreements > self.goal.agreements && latest.verify(&cx.genesis).is_err() {
                        return cx.blame(from, Fault::BadHistory);
                    }
                    self.goal.agreements = self.goal.agreements.max(agreements);
                    next_epoch = latest.header.epoch.next();
                }
                answers.insert(from, next_epoch);
                if answers.len() + 1 >= cx.committee().quorum() {
                    let mut epochs: Vec<_> = answers.values().copied().collect();
                    epochs.sort_unstable_by(|a, b| b.cmp(a));
                    self.goal.next_epoch = epochs[cx.committee().faults()];
                    self.incarnate(cx, ledger);
                }
            }
            Stage::Announcing(stored) => {
                if shown
                    .clone()
                    .any(|shown| shown.position.incarnation == self.standing.position.incarnation)
                {
                    stored.insert(from);
                }
                if stored.len() + 1 >= cx.committee().quorum() {
                    self.stage = Stage::Running;
                }
            }
            Stage::Running => {}
        }
    }

    /// Weighs a position that we once signed against the disk as we found it.
    fn compare(&mut self, cx: &mut Context, ledger: &Ledger, shown: Position) {
        let recalling = matches!(self.stage, Stage::Recalling(_));
        let current = self.standing.position.incarnation;
        if shown <= self.found || !recalling && shown.incarnation == current {
            return;
        }
        self.found = shown;
        self.highest = self.highest.max(shown.incarnation);
        let news = !self.forgot && !self.rescued;
        self.forgot |= news;
        // A late witness sends us back to the start, since we need the highest final batch as of now.
        if !recalling && (news || shown.incarnation > current) {
            self.nonce = self.nonce.wrapping_add(1);
            self.stage = Stage::Recalling(BTreeMap::new());
            // Our position has already passed the witness's, so only the disk can tell a later start.
            self.bind(cx, ledger);
        }
    }

    fn incarnate(&mut self, cx: &mut Context, ledger: &Ledger) {
        if self.forgot {
            cx.mark(Mark::Forgot);
            self.standing.sit_out =
                beyond_reach(cx, self.goal.agreements.max(ledger.schedule().agreements));
        }
        self.highest += 1;
        self.standing.position = Position { incarnation: self.highest, step: 0 };
        self.stage = Stage::Announcing(ValidatorSet::EMPTY);
        self.bind(cx, ledger);
        self.ask(cx, cx.peers());
    }

    /// Moves the position past everything written in this step.
    pub fn bind(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.standing.position.step += 1;
        let undecided = self.forgot && matches!(self.stage, Stage::Recalling(_));
        self.standing.next_epoch = if undecided { Epoch(u64::MAX) } else { ledger.next_epoch() };
        let position = self.standing.position;
        self.signed =
            Some(SignedPosition { position, signature: cx.sign(Domain::Position, &position) });
        cx.write(Record::Standing(self.standing));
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

/// The positions that we remember for our peers.
#[derive(Default)]
pub(crate) struct Witness {
    /// Each peer's last position in its incarnation before last, and in its last.
    positions: BTreeMap<ValidatorId, [Option<SignedPosition>; 2]>,
    unwritten: ValidatorSet,
}

impl Witness {
    pub fn see(&mut self, peer: ValidatorId, seen: SignedPosition) {
        let [earlier, latest] = self.positions.entry(peer).or_default();
        if latest.is_none_or(|latest| seen.position > latest.position) {
            *earlier = latest
                .replace(seen)
                .filter(|old| old.position.incarnation < seen.position.incarnation)
                .or(*earlier);
            self.unwritten.insert(peer);
        }
    }

    pub fn of(&self, peer: ValidatorId) -> [Option<SignedPosition>; 2] {
        self.positions.get(&peer).copied().unwrap_or_default()
    }

    /// Writes the positions that have moved. They ride on syncs that are needed anyway, so that
    /// whatever we do because of a peer's message is never on disk without that message's position.
    pub fn write_moved(&mut self, cx: &mut Context) {
        for peer in std::mem::take(&mut self.unwritten).iter() {
            self.of(peer)[1]
                .into_iter()
                .for_each(|position| cx.write(Record::Witnessed(peer, position)));
        }
    }

    pub fn write_all(&mut self, cx: &mut Context) {
        self.unwritten = ValidatorSet::EMPTY;
        for (peer, positions) in &self.positions {
            positions
                .iter()
                .flatten()
                .for_each(|position| cx.write(Record::Witnessed(*peer, *position)));
        }
    }
}
