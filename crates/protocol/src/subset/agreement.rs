//! Binary agreement: the validators decide one bit, which here says whether to accept one pick.
//!
//! This is the algorithm of Mostéfaoui, Moumen and Raynal, with its later fix, and the messages
//! have the literature's names. However the network delays messages, every honest validator decides
//! the same bit, and it is one that some honest validator was allowed to vote for.
//!
//! The algorithm runs in rounds. A validator enters each round with an *estimate*, the bit that it
//! now prefers. Each round has a *coin*, a bit that is the same for everyone. In two rounds out of
//! three the coin is *fixed* in advance. In the third it is *real*: random, and unknown until a
//! quorum have sent their shares of it (`coin.rs`). In each round:
//!
//! 1. Send BVAL(estimate). If f + 1 validators send BVAL for a value, send it too, even for a round
//!    that you have left. A value with a quorum of BVALs is *accepted*: it is an honest validator's
//!    estimate, and every honest validator will come to accept it.
//! 2. Send one AUX, for the first value that you accept. Wait for a quorum of AUXs for accepted
//!    values. Your *view* is {v} if a quorum sent v, and otherwise {0,1}. Any two quorums share an
//!    honest validator, so the views {0} and {1} never both occur in one round.
//! 3. If the round has a real coin, send CONF(view) with your share of the coin. Wait for a quorum
//!    of CONFs that hold only accepted values, and take your view from those instead. By the time
//!    that a quorum of shares reveals the coin, the CONFs sent with them have settled which view
//!    {v} is still possible. So an attacker cannot steer the views after it learns the coin.
//! 4. If your view is {v}, your next estimate is v, and you decide v if the coin is v too. If your
//!    view is {0,1}, your next estimate is the coin. So when anyone decides v, everyone leaves the
//!    round with the estimate v. A real coin makes all estimates equal at least half the time.
//! 5. When you decide, send DONE, but keep voting, since others may need your votes. Decide on
//!    f + 1 DONEs too. A quorum of DONEs stops the agreement.
//! 6. You *win* a round if your view is just its coin. Enter no more rounds after your second win.
//!    The first win made all estimates equal, so everyone who finishes the round of the second
//!    decides, and needs no later votes from you.
//!
//! Step 1 is skipped in two cases, where its work is already done:
//!
//! - In round 0, we send AUX at once for a value that the caller *admits*, that is, allows. The
//!   caller promises that if one honest validator admits 1, then all will. Others' votes for 0 need
//!   no justification, and always count.
//! - If the value of a fixed coin is accepted in its round, it is *carried*: it stays accepted in
//!   the next round, since nobody can have decided the other value (this is due to Crain). So BVALs
//!   are needed only for an estimate that differs from the last fixed coin.
//!
//! Our own votes are counted with everyone else's. They are all that a restart has to restore.

use std::mem;

use tidemark_types::{Committee, ValidatorId, ValidatorSet};

use super::ballot::{ROUNDS, Round, View, Vote, fixed_coin};
use super::ballot_writer::BallotWriter;
use super::coin::{Coin, CoinShares};
use super::tally::Tally;
use crate::{Fault, Mark};

/// Votes for a round that is further ahead of ours than this are dropped, which bounds our memory.
/// Their senders will repeat them.
pub(super) const ROUNDS_AHEAD: usize = 4;

/// One binary agreement, as one validator sees it.
pub(super) struct Agreement {
    coin: Coin,
    /// Whether the caller has allowed us to vote for 0, and for 1, in round 0.
    admitted: [bool; 2],
    /// The last round in which we have voted.
    round: Round,
    /// Whether we have won a round (step 6) since this process started.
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

/// The result of a round for this validator.
struct RoundEnd {
    estimate: bool,
    /// Whether our view was just the coin's value, in which case we decide that value.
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

    /// The value that we *lean* to, if any. A validator leans to a value by sending AUX for it in
    /// the first round that has it as its fixed coin: round 0 for 1, and round 1 for 0.
    ///
    /// If a quorum lean to a value, even counting faulty validators, it will be decided. Every view
    /// in that round must then include it, so everyone leaves the round with it as their estimate.
    /// This is what makes it safe to sign a batch before the decision.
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
        // Step 5: f + 1 DONEs include an honest one.
        if let Some(value) = self.done.reaching(writer.committee.faults() + 1) {
            self.decide(value, writer);
        }
        // Step 4, for any round so far. One faulty AUX can turn our view into {0,1}, but a quorum
        // of AUXs for a fixed coin still decides, even if it is completed after we left that round.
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
                // Step 6: stop after the second win.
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

    /// Step 1: repeats each BVAL that f + 1 validators have sent, in past rounds too. A validator
    /// that is still in an old round may need just our BVAL to accept a value.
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

    /// Steps 2 to 4: sends our votes for the current round, and returns its result once it has one.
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
        // We have decided already, so the coin would change nothing, and checking it takes
        // milliseconds.
        if let (View::Only(estimate), Some(_)) = (view, self.decision) {
            return Some(RoundEnd {
                estimate,
                is_win: false,
            });
        }
        let toss = &mut self.rounds[usize::from(round)].toss;
        Some(RoundEnd::new(view, self.coin.reveal(round, toss, writer)?))
    }

    /// The value for our AUX in this round, if we did not send one on entering it.
    fn choice(&self, accepted: [bool; 2], committee: Committee) -> Option<bool> {
        let votes = &self.rounds[usize::from(self.round)];
        // We do not vote for a carried value until we know that it is an honest validator's
        // estimate. Otherwise a pick that is delivered late could split validators that already
        // agree.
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

    /// Whether AUXs and CONFs for this value count in this round.
    fn is_accepted(&self, round: Round, value: bool, quorum: usize) -> bool {
        let Some(before) = round.checked_sub(1) else {
            return !value || self.admitted[1];
        };
        self.rounds[usize::from(round)].bvals[usize::from(value)].len() >= quorum
            || (fixed_coin(before) == Some(value) && self.is_accepted(before, value, quorum))
    }

    /// Decides a value and sends DONE. The caller must be sure that the agreement will decide it.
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

/// The view that `votes` give, once a quorum of them hold only `accepted` values.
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
