//! Makes the [statement](tidemark_types::outcome) of a final batch, from which clients get short proofs of
//! their outcomes. Nothing else in the protocol waits for it, or reads it.
//!
//! A validator whose clients want an epoch's statement asks every peer for a share of the signature, usually
//! well before the cutoff. Each validator that was asked builds the tree while the batch gathers its
//! signatures, and answers once that is final. So a mesh whose clients never ask does no work. Nothing is stored: the asker repeats itself
//! until it has a quorum, and a peer that has restarted signs again.
//!
//! Like a signature on the next batch, a share leaves only after this batch is synced, beside the key too.
//! So a statement settles its batch: any quorum that signs a rescue includes an honest holder.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::attestation::{Attester, Attesters, Combined, ShortSignature, SignaturePart};
use tidemark_types::outcome::{OutcomeTree, Outcomes, SignedStatement, Statement};
use tidemark_types::{Batch, Epoch, FinalBatch, Genesis, ValidatorId, ValidatorSet};

use crate::ledger::Ledger;
use crate::message::Message;

#[derive(Default)]
pub(crate) struct Statements {
    /// The statements that someone has asked for, of the open epochs and the last few final ones.
    rounds: BTreeMap<Epoch, Round>,
    /// Whether a task is running. Only one does at a time, so that a thread stays free for the next batch.
    is_busy: bool,
}

#[derive(Default)]
struct Round {
    /// The peers that have asked for our share since we last sent it.
    askers: ValidatorSet,
    /// It may be of a draft, until the epoch is final.
    ours: Option<(Arc<OutcomeTree>, ShortSignature)>,
    /// Present from when our own clients want the statement.
    gathering: Option<Gathering>,
}

#[derive(Default)]
struct Gathering {
    /// The first share from each validator. They are checked only if they fail together.
    shares: BTreeMap<ValidatorId, ShortSignature>,
    /// Those whose share was bad. They get no second try, so each costs at most one search.
    forgers: ValidatorSet,
    /// When to ask the peers next, by the steady clock. It is `None` from the first ask until we have our own share.
    ask_at: Option<u64>,
    is_done: bool,
}

/// Work for another thread.
pub(crate) enum Task {
    Sign(Arc<FinalBatch>, Attester),
    SignDraft(Arc<Batch>, Attester),
    Combine(Statement, Vec<SignaturePart>),
}

/// The result of a [`Task`].
pub(crate) enum Finding {
    Signed(Arc<OutcomeTree>, ShortSignature),
    Combined(Statement, Option<ShortSignature>, ValidatorSet),
}

impl Task {
    pub fn run(self, genesis: &Genesis) -> Finding {
        let sign = |tree: OutcomeTree, attester: Attester| {
            let share = attester.sign(&tree.statement().signed_by(genesis));
            Finding::Signed(tree.into(), share.signature)
        };
        match self {
            Self::Sign(batch, attester) => sign(OutcomeTree::new(batch), attester),
            Self::SignDraft(batch, attester) => sign(OutcomeTree::of_draft(&batch), attester),
            Self::Combine(statement, parts) => {
                let attesters = Attesters::of(genesis).expect("our share is of this coin");
                let Combined { signature, bad } =
                    attesters.combine(&statement.signed_by(genesis), &parts);
                let forgers = bad.iter().filter_map(|&at| parts[at].signer).collect();
                Finding::Combined(statement, signature, forgers)
            }
        }
    }
}

/// What [`Statements::advance`] wants done.
#[derive(Default)]
pub(crate) struct Actions {
    pub messages: Vec<(ValidatorSet, Message)>,
    pub task: Option<Task>,
    pub wake_at: Option<u64>,
}

impl Statements {
    /// Notes that our clients wait for an epoch's statement.
    pub fn want(&mut self, ledger: &Ledger, epoch: Epoch) {
        if let Some(round) = self.round(ledger, epoch) {
            round.gathering.get_or_insert_with(|| Gathering {
                ask_at: Some(0),
                ..Gathering::default()
            });
        }
    }

    pub fn on_ask(&mut self, ledger: &Ledger, from: ValidatorId, epoch: Epoch) {
        if let Some(round) = self.round(ledger, epoch) {
            round.askers.insert(from);
        }
    }

    pub fn on_share(&mut self, from: ValidatorId, epoch: Epoch, share: ShortSignature) {
        let round = self.rounds.get_mut(&epoch);
        if let Some(gathering) = round.and_then(|it| it.gathering.as_mut()) {
            gathering.add(from, share);
        }
    }

    /// Takes a task's result, and returns the outcomes if their statement is now signed.
    pub fn on_finding(&mut self, finding: Finding) -> Option<Outcomes> {
        self.is_busy = false;
        match finding {
            Finding::Signed(tree, share) => {
                let round = self.rounds.get_mut(&tree.statement().epoch)?;
                round.ours = Some((tree, share));
                None
            }
            Finding::Combined(statement, signature, forgers) => {
                let round = self.rounds.get_mut(&statement.epoch)?;
                let (gathering, (tree, _)) = round.gathering.as_mut().zip(round.ours.as_ref())?;
                (gathering.shares).retain(|signer, _| !forgers.contains(*signer));
                gathering.forgers = gathering.forgers | forgers;
                let statement = SignedStatement {
                    statement,
                    signature: signature?,
                };
                gathering.is_done = true;
                let tree = tree.clone();
                Some(Outcomes { statement, tree })
            }
        }
    }

    /// Takes out the rounds that are too old, for another thread to free.
    pub fn take_old(&mut self, ledger: &Ledger) -> Option<Box<dyn Send + Sync>> {
        let oldest = ledger.next_epoch().minus(Statement::KEPT);
        let later = self.rounds.split_off(&oldest);
        let old = std::mem::replace(&mut self.rounds, later);
        (!old.is_empty()).then(|| Box::new(old) as _)
    }

    /// Answers, asks, and starts the next task. Call it only while a signature on the next batch would be
    /// allowed too. `draft` is one that we have signed. `(now, patience_ms)` are the steady time, and the time between two asks.
    pub fn advance(
        &mut self,
        (genesis, ledger, draft): (&Genesis, &Ledger, Option<&Arc<Batch>>),
        (me, attester): (ValidatorId, impl Fn() -> Attester),
        (now, patience_ms): (u64, u64),
    ) -> Actions {
        let (mut actions, committee) = (Actions::default(), genesis.committee());
        for (&epoch, round) in &mut self.rounds {
            let is_ours = genesis.at(epoch).number() == genesis.era().number();
            let batch = ledger.batch(epoch);
            let batch = batch.filter(|it| is_ours && Statement::is_made_for(genesis, it));
            let is_final = |tree: &OutcomeTree| {
                batch.is_some_and(|it| it.header().hash() == tree.statement().batch)
            };
            // Only a share of the final batch may leave.
            let has_work = !round.askers.is_empty() || round.is_gathering();
            let ours = (round.ours.as_ref()).filter(|(tree, _)| has_work && is_final(tree));
            let mut task = match (batch, draft.filter(|it| it.header.epoch == epoch)) {
                (Some(batch), _) if has_work && ours.is_none() => {
                    Some(Task::Sign(batch.clone(), attester()))
                }
                (None, Some(draft)) if round.ours.is_none() => {
                    Some(Task::SignDraft(draft.clone(), attester()))
                }
                _ => None,
            };
            if let Some((_, share)) = ours.filter(|_| !round.askers.is_empty()) {
                let answer = Message::Share(epoch, *share);
                (actions.messages).push((std::mem::take(&mut round.askers), answer));
            }
            if let Some(gathering) = round.gathering.as_mut().filter(|it| !it.is_done) {
                if let Some((tree, share)) = ours {
                    gathering.add(me, *share);
                    // The peers' shares are on their way.
                    gathering.ask_at.get_or_insert(now + patience_ms);
                    if gathering.shares.len() >= committee.quorum() {
                        task = Some(Task::Combine(tree.statement(), gathering.parts()));
                    }
                }
                if gathering.ask_at.is_some_and(|at| at <= now) {
                    let silent = committee.everyone() - gathering.heard();
                    actions.messages.push((silent, Message::AskShare(epoch)));
                    gathering.ask_at = ours.is_some().then_some(now + patience_ms);
                }
                actions.wake_at = actions.wake_at.into_iter().chain(gathering.ask_at).min();
            }
            if !self.is_busy && task.is_some() {
                (self.is_busy, actions.task) = (true, task);
            }
        }
        actions
    }

    /// An epoch's round, if a statement of that epoch can be made now or soon.
    fn round(&mut self, ledger: &Ledger, epoch: Epoch) -> Option<&mut Round> {
        let next = ledger.next_epoch();
        let is_open = ledger.schedule().open.iter().any(|it| it.epoch == epoch);
        (is_open || (next.minus(Statement::KEPT)..next).contains(&epoch))
            .then(|| self.rounds.entry(epoch).or_default())
    }
}

impl Round {
    fn is_gathering(&self) -> bool {
        self.gathering.as_ref().is_some_and(|it| !it.is_done)
    }
}

impl Gathering {
    fn add(&mut self, signer: ValidatorId, share: ShortSignature) {
        if !self.forgers.contains(signer) {
            self.shares.entry(signer).or_insert(share);
        }
    }

    fn heard(&self) -> ValidatorSet {
        self.shares.keys().copied().collect::<ValidatorSet>() | self.forgers
    }

    fn parts(&self) -> Vec<SignaturePart> {
        let part = |(signer, signature): (&_, &_)| SignaturePart {
            signer: Some(*signer),
            signature: *signature,
        };
        self.shares.iter().map(part).collect()
    }
}
