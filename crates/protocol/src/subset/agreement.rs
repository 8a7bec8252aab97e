//! Binary agreement (Mostéfaoui, Moumen and Raynal, with the later fix).
//!
//! Every honest validator decides the same bit, which some honest validator admitted, however the
//! network delays messages. In each round:
//!
//! 1. Send BVAL(estimate). Relay a value on f+1 BVALs, also in rounds already left. A value with a
//!    quorum of BVALs is *accepted*: it is an honest estimate, and everyone will come to accept it.
//! 2. Send one AUX with the first accepted value. Wait for a quorum of AUXs with accepted values.
//!    The *view* is {v} if a quorum agree on v, and otherwise {0,1}. Quorums overlap, so {0} and
//!    {1} are never both seen in one round.
//! 3. Two rounds in three have fixed coins, which cost nothing. In the third send CONF(view) with a
//!    share of the coin, and take the view anew from a quorum of CONFs within the accepted values.
//!    The coin needs a quorum of shares, and the CONFs that came with them settle which {v} can
//!    still be seen. So that is settled before anyone knows the coin.
//! 4. With view {v}, keep v, and decide it if the coin is v. Otherwise take the coin. So whoever
//!    decides v knows that all leave the round with v, and a real coin unites them half the time.
//! 5. On deciding send DONE and go on, since others may need our votes. f+1 DONEs decide, and a
//!    quorum of them stops the instance.
//! 6. Enter no more rounds after the second in which the view was the coin. The first such round
//!    united everyone, so all who finish the second decide, and need nothing more from us.
//!
//! Step 1 is left out wherever its work is already done. In round 0 we cast AUX for a value that the
//! caller *admits*. It promises that if one honest validator admits 1, all will; 0 needs no reason,
//! and always counts. And a fixed coin's value, if accepted in its round, stays accepted in the
//! next, since nobody can have decided against it (Crain). So only the estimate that goes against a
//! fixed coin needs BVALs.
//!
//! Our own votes are counted with the others'. They are all that a restart has to bring back.

use std::mem;

use tidemark_types::{Committee, ValidatorId, ValidatorSet};

use super::ballot::{ROUNDS, Round, View, Vote, fixed_coin};
use super::ballot_writer::BallotWriter;
use super::coin::{Coin, CoinShares};
use super::tally::Tally;
use crate::{Fault, Mark};

/// Votes further ahead of our round than this are dropped; their senders will repeat them.
pub(super) const ROUNDS_AHEAD: usize = 4;

/// One binary agreement, as one validator sees it.
pub(super) struct Agreement {
    coin: Coin,
    admitted: [bool; 2],
    /// The last round in which we have voted.
    round: Round,
    /// Whether our view has been the coin in some round, since we last started.
    has_won_a_round: bool,
    /// Whether we have finished the last round that we will play.
    is_resting: bool,
    rounds: Vec<Votes>,
    done: Tally<bool>,
    decision: Option<bool>,
}

/// All that was said in one round.
#[derive(Default)]
struct Votes {
    bvals: [ValidatorSet; 2],
    auxs: Tally<View>,
    confs: Tally<View>,
    toss: CoinShares,
}

/// What we take from a round.
struct RoundEnd {
    estimate: bool,
    /// Whether our view was the coin alone, which decides.
    is_win: bool,
}

impl RoundEnd {
    fn new(view: View, coin: bool) -> Self {
        match view {
            View::Only(value) => Self {
                estimate: value,
                is_win: value == coin,
            },
            View::Both => Self {
                estimate: coin,
                is_win: false,
            },
        }
    }
}

impl Agreement {
    pub fn new(coin: Coin) -> Self {
        Self {
            coin,
            admitted: [false; 2],
            round: 0,
            has_won_a_round: false,
            is_resting: false,
            rounds: vec![Votes::default()],
            done: Tally::default(),
            decision: None,
        }
    }

    pub fn decision(&self) -> Option<bool> {
        self.decision
    }

    /// The decision, once every honest validator is bound to reach it with no more help from us.
    pub fn stopped_at(&self, committee: Committee) -> Option<bool> {
        self.done.reaching(committee.quorum())
    }

    /// A value that will be decided if a quorum, liars included, lean to it.
    ///
    /// We lean to a value by casting AUX for it in the first round whose coin it is. A quorum of
    /// those leaves no way to a view without it, so everyone ends that round with it.
    pub fn leaning(&self, me: ValidatorId) -> Option<bool> {
        let leans_in = |round: Round| {
            let auxs = &self.rounds.get(usize::from(round))?.auxs;
            fixed_coin(round).filter(|coin| auxs.backers(View::Only(*coin)).contains(me))
        };
        leans_in(1).or_else(|| leans_in(0))
    }

    /// Lets us vote for a value in round 0.
    pub fn admit(&mut self, value: bool) {
        self.admitted[usize::from(value)] = true;
    }

    /// Counts a vote.
    pub fn hear(&mut self, from: ValidatorId, vote: Vote) -> Result<(), Fault> {
        if let Some(round) = vote.round().map(usize::from) {
            if round > usize::from(self.round) + ROUNDS_AHEAD {
                return Ok(());
            }
            self.rounds
                .resize_with(self.rounds.len().max(round + 1), Votes::default);
        }
        match vote {
            Vote::Bval(round, value) => {
                self.votes(round).bvals[usize::from(value)].insert(from);
            }
            Vote::Aux(round, value) => self.votes(round).auxs.add(from, View::Only(value))?,
            Vote::Conf(round, view) => self.votes(round).confs.add(from, view)?,
            Vote::Coin(round, share) => self.votes(round).toss.add(from, share),
            Vote::Done(value) => self.done.add(from, value)?,
        }
        Ok(())
    }

    /// Counts a vote of our own, just cast or read back from the write-ahead log.
    pub fn own(&mut self, me: ValidatorId, vote: Vote) {
        self.round = self.round.max(vote.round().unwrap_or(0));
        if let Vote::Done(value) = vote {
            self.decision = Some(value);
        }
        self.hear(me, vote).expect("we never contradict ourselves");
    }

    /// Takes every step that the votes so far allow.
    pub fn advance(&mut self, writer: &mut BallotWriter) {
        // Step 5.
        if let Some(value) = self.done.reaching(writer.committee.faults() + 1) {
            self.decide(value, writer);
        }
        // Step 4, in hindsight: one liar's AUX can spoil our view, but it can't delay a decision.
        let quorum = writer.committee.quorum();
        let is_won = |(votes, round): (&Votes, Round)| {
            fixed_coin(round).filter(|coin| votes.auxs.backers(View::Only(*coin)).len() >= quorum)
        };
        if let Some(coin) = self.rounds.iter().zip(0..).find_map(is_won) {
            self.decide(coin, writer);
        }
        while self.stopped_at(writer.committee).is_none() {
            self.relay(writer);
            if self.is_resting {
                return;
            }
            let Some(RoundEnd { estimate, is_win }) = self.play_round(writer) else {
                return;
            };
            if is_win {
                self.decide(estimate, writer);
                // Step 6.
                self.is_resting = mem::replace(&mut self.has_won_a_round, true);
            }
            let next = self.round + 1;
            self.is_resting |= next == ROUNDS;
            if self.is_resting {
                return;
            }
            if fixed_coin(self.round) == Some(estimate) {
                self.say(Vote::Aux(next, estimate), writer);
            } else {
                self.say(Vote::Bval(next, estimate), writer);
            }
        }
    }

    /// Step 1. A validator still in an old round may lack only our BVAL to accept a value.
    fn relay(&mut self, writer: &mut BallotWriter) {
        for round in 1..=self.round {
            for value in [false, true] {
                let backers = self.votes(round).bvals[usize::from(value)];
                if backers.len() > writer.committee.faults() && !backers.contains(writer.me) {
                    writer
                        .marks
                        .extend((round < self.round).then_some(Mark::LateBvalRelay));
                    self.say(Vote::Bval(round, value), writer);
                }
            }
        }
    }

    /// Steps 2 to 4: how the current round ends, once it has.
    fn play_round(&mut self, writer: &mut BallotWriter) -> Option<RoundEnd> {
        let (round, me, quorum) = (self.round, writer.me, writer.committee.quorum());
        let accepted = [false, true].map(|value| self.is_accepted(round, value, quorum));
        if !self.votes(round).auxs.has(me) {
            self.say(
                Vote::Aux(round, self.choice(accepted, writer.committee)?),
                writer,
            );
        }
        let view = view_of(&self.votes(round).auxs, accepted, quorum)?;
        if let Some(coin) = fixed_coin(round) {
            return Some(RoundEnd::new(view, coin));
        }
        if !self.votes(round).confs.has(me) {
            self.say(Vote::Conf(round, view), writer);
            self.say(Vote::Coin(round, self.coin.share(round)), writer);
        }
        let view = view_of(&self.votes(round).confs, accepted, quorum)?;
        // Checking a coin takes milliseconds, and this one could only tell us what we know.
        if let (View::Only(estimate), Some(_)) = (view, self.decision) {
            return Some(RoundEnd {
                estimate,
                is_win: false,
            });
        }
        let toss = &mut self.rounds[usize::from(round)].toss;
        Some(RoundEnd::new(view, self.coin.reveal(round, toss, writer)?))
    }

    /// The value for our AUX, if it was not settled on entering the round.
    fn choice(&self, accepted: [bool; 2], committee: Committee) -> Option<bool> {
        let votes = &self.rounds[usize::from(self.round)];
        // A value that is merely carried over must not sway us before it is someone honest's
        // estimate, or a late delivery could split validators who had all come to agree.
        let sways = |value: bool| match self.round {
            0 => self.admitted[usize::from(value)],
            _ => {
                votes.bvals[usize::from(value)].len() >= committee.quorum()
                    || votes.auxs.backers(View::Only(value)).len() > committee.faults()
            }
        };
        let decisive = fixed_coin(self.round).unwrap_or(true);
        [decisive, !decisive]
            .into_iter()
            .find(|value| accepted[usize::from(*value)] && sways(*value))
    }

    fn is_accepted(&self, round: Round, value: bool, quorum: usize) -> bool {
        let Some(before) = round.checked_sub(1) else {
            return !value || self.admitted[1];
        };
        self.rounds[usize::from(round)].bvals[usize::from(value)].len() >= quorum
            || (fixed_coin(before) == Some(value) && self.is_accepted(before, value, quorum))
    }

    /// Decides a value that the agreement is sure to come to.
    pub fn decide(&mut self, value: bool, writer: &mut BallotWriter) {
        if self.decision.is_none() {
            self.say(Vote::Done(value), writer);
        }
    }

    fn say(&mut self, vote: Vote, writer: &mut BallotWriter) {
        self.own(writer.me, vote);
        writer.ballot.cast(self.coin.subject, vote);
    }

    fn votes(&mut self, round: Round) -> &mut Votes {
        &mut self.rounds[usize::from(round)]
    }
}

/// What a quorum of `votes` come to, counting only those within the `accepted` values.
fn view_of(votes: &Tally<View>, accepted: [bool; 2], quorum: usize) -> Option<View> {
    let counts = |(view, _): &(View, ValidatorSet)| match view {
        View::Only(value) => accepted[usize::from(*value)],
        View::Both => accepted == [true, true],
    };
    let mut total = 0;
    for (view, backers) in votes.iter().filter(counts) {
        if backers.len() >= quorum {
            return Some(view);
        }
        total += backers.len();
    }
    (total >= quorum).then_some(View::Both)
}
