//! What a liar knows, and its tools.

use std::collections::{BTreeMap, VecDeque};

use std::sync::Arc;

use tidemark_protocol::{Message, Now, Output, Request, Setup, SignedPosition, Ticket, Writes};
use tidemark_types::{
    Epoch, FinalBatch, Genesis, ParcelHeader, Schedule, SecretKey, Submission, ValidatorId,
    ValidatorSet,
};

use super::{Attack, Plot};
use crate::dice::Dice;

/// How many overheard submissions are kept, and how many final batches.
const OVERHEARD: usize = 64;
const BATCHES: usize = 4;
/// The ticket of a request that the liar made itself. No shell gets this far.
const OWN_TICKET: Ticket = Ticket(u64::MAX);

/// One message to or from one peer.
#[derive(Clone)]
pub(super) struct Letter {
    pub peer: ValidatorId,
    pub message: Message,
    pub delay_ms: u64,
}

pub(super) type Mail = Vec<Letter>;

impl Letter {
    pub fn new(peer: ValidatorId, message: Message) -> Self {
        Self { peer, message, delay_ms: 0 }
    }
}

pub(super) struct Kit {
    pub genesis: Arc<Genesis>,
    pub key: SecretKey,
    pub me: ValidatorId,
    plot: Plot,
    /// For choices that accomplices need not share.
    pub dice: Dice,
    pub now: Now,

    /// Genuine submissions, oldest first.
    pub overheard: VecDeque<Submission>,
    /// For each open epoch, submissions to dump; none once they have been.
    pub stock: BTreeMap<Epoch, Option<Vec<Submission>>>,
    pub batches: VecDeque<Arc<FinalBatch>>,
    pub schedule: Schedule,
    /// The core's position, and the one that peers are shown.
    position: Option<SignedPosition>,
    pub shown_position: Option<SignedPosition>,
    /// For each open epoch in which the lane has forked, the end of the chain that the core knows
    /// nothing of.
    pub forks: BTreeMap<Epoch, ParcelHeader>,

    /// For the core to pack.
    pub requests: Vec<Request>,
    /// To go out with the next step, as they are.
    pub replies: Mail,
}

impl Kit {
    pub fn new(mut plot: Plot, setup: &Setup, recent: &[Arc<FinalBatch>]) -> Self {
        let genesis = setup.genesis.clone();
        let me = genesis.validator_with(&setup.key.public()).expect("the shell checked the key");
        plot.accomplices.insert(me);
        let mut kit = Self {
            key: setup.key.clone(),
            me,
            dice: Dice::new("liar", (plot.seed, setup.nonce)),
            plot,
            now: Now { unix_ms: 0, steady_ms: 0 },
            overheard: VecDeque::new(),
            stock: BTreeMap::new(),
            batches: VecDeque::new(),
            schedule: Schedule::at_genesis(&genesis),
            position: None,
            shown_position: None,
            forks: BTreeMap::new(),

            requests: Vec::new(),
            replies: Vec::new(),
            genesis,
        };
        recent.iter().for_each(|batch| kit.learn(batch));
        kit
    }

    pub fn attacks(&self) -> Vec<Attack> {
        if self.now.unix_ms < self.genesis.start_ms(self.plot.from) {
            return Vec::new();
        }
        self.plot.plan.attacks(self.me, self.plot.accomplices, self.nearest_cutoff())
    }

    /// The epoch whose cutoff is nearest, to come or just gone.
    pub fn nearest_cutoff(&self) -> Epoch {
        self.genesis.epoch_at(self.now.unix_ms.saturating_sub(self.epoch_ms() / 2))
    }

    pub fn epoch_ms(&self) -> u64 {
        self.genesis.charter().epoch_ms.into()
    }

    /// How long until an epoch's cutoff.
    pub fn left_ms(&self, epoch: Epoch) -> u64 {
        self.genesis.cutoff_ms(epoch).saturating_sub(self.now.unix_ms)
    }

    pub fn honest(&self) -> ValidatorSet {
        self.genesis.committee().everyone() - self.plot.accomplices
    }

    /// Dice that fall the same way for every accomplice, whenever they are asked for.
    pub fn shared_dice(&self, purpose: &str, epoch: Epoch) -> Dice {
        Dice::new(purpose, (self.plot.seed, epoch))
    }

    /// Whose pick the next agreement prefers.
    pub fn favourite(&self) -> ValidatorId {
        self.schedule.order[0]
    }

    /// The honest validators who are told the truth in an epoch. With the liars, they are a quorum.
    pub fn confidants(&self, epoch: Epoch) -> ValidatorSet {
        let count = self.genesis.committee().quorum().saturating_sub(self.plot.accomplices.len());
        self.shared_dice("confidants", epoch).some_of(self.honest(), count)
    }

    /// The other honest validators.
    pub fn dupes(&self, epoch: Epoch) -> ValidatorSet {
        self.honest() - self.confidants(epoch)
    }

    pub fn submit(&mut self, submissions: Vec<Submission>) {
        self.requests.push(Request { ticket: OWN_TICKET, submissions, sole: true });
    }

    /// Learns from incoming mail, and hides from the core that it has been contradicting itself:
    /// told of a position that it does not know, it would sit out.
    pub fn overhear(&mut self, mail: &mut Mail) {
        let honest = self.honest();
        for letter in mail {
            match &mut letter.message {
                Message::Recalled(recalled) => recalled.positions = [None, self.position],
                Message::Parcel(parcel) if honest.contains(letter.peer) => {
                    self.overheard.extend(parcel.submissions.first());
                    self.overheard.drain(..self.overheard.len().saturating_sub(OVERHEARD));
                }
                _ => {}
            }
        }
    }

    /// Learns from the core's step, and takes its packets away.
    pub fn intercept(&mut self, writes: &Writes, output: &mut Output) -> Mail {
        writes.batches.iter().for_each(|batch| self.learn(batch));
        output.replies.retain(|reply| reply.ticket != OWN_TICKET);
        let mut mail = Mail::new();
        for envelope in output.packets.drain(..) {
            self.position = envelope.packet.position;
            let messages = envelope.packet.messages.into_iter();
            mail.extend(messages.map(|message| Letter::new(envelope.to, message)));
        }
        self.shown_position = self.position;
        mail
    }

    fn learn(&mut self, batch: &Arc<FinalBatch>) {
        self.schedule = batch.header().schedule.clone();
        self.batches.push_back(batch.clone());
        self.batches.drain(..self.batches.len().saturating_sub(BATCHES));
        self.stock.retain(|epoch, _| *epoch > batch.epoch());
        self.forks.retain(|epoch, _| *epoch > batch.epoch());
    }
}
