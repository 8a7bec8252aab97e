//! Attacks on one binary agreement that need more exact timing than a random scheduler would find.
//!
//! Each is played one message at a time among four validators, of which the last is faulty.

use tidemark_types::{Epoch, ValidatorId};

use super::Founders;
use crate::Mark;
use crate::subset::agreement::{Agreement, ROUNDS_AHEAD};
use crate::subset::ballot::fixed_coin;
use crate::subset::coin::{Coin, CoinShares};
use crate::subset::{BallotWriter, Round, View, Vote};

const LIAR: ValidatorId = ValidatorId(3);
const SUBJECT: ValidatorId = ValidatorId(0);
const FIRST_REAL_COIN: Round = 2;

/// Three honest validators in one binary agreement.
struct Table {
    seats: [(Agreement, BallotWriter); 3],
    liars_coin: Coin,
}

impl Table {
    /// They have just entered `round`, with these estimates.
    fn new(founders: &Founders, epoch: Epoch, round: Round, estimates: [bool; 3]) -> Self {
        let coin = |id: usize| Coin {
            key: founders.coins[id].clone(),
            epoch,
            subject: SUBJECT,
        };
        let seats = std::array::from_fn(|id| {
            let mut voice = BallotWriter::new(ValidatorId(id as u8), founders.genesis.committee());
            let mut agreement = Agreement::new(coin(id));
            agreement.own(voice.me, Vote::Bval(round, estimates[id]));
            voice.ballot.cast(SUBJECT, Vote::Bval(round, estimates[id]));
            (agreement, voice)
        });
        Self {
            seats,
            liars_coin: coin(LIAR.index()),
        }
    }

    fn said(&self, seat: usize) -> Vec<Vote> {
        self.seats[seat].1.ballot.votes.keys().copied().collect()
    }

    fn hear(&mut self, seat: usize, from: ValidatorId, vote: Vote) {
        let (agreement, voice) = &mut self.seats[seat];
        agreement.hear(from, vote).unwrap();
        agreement.advance(voice);
    }

    /// Lets `seat` hear those of the honest votes so far that `passes`.
    fn deliver(&mut self, seat: usize, passes: impl Fn(&Vote) -> bool) {
        for from in 0..3 {
            for vote in self.said(from).into_iter().filter(&passes) {
                self.hear(seat, ValidatorId(from as u8), vote);
            }
        }
    }

    /// Has the liar cast `vote` to `seat`, along with everyone else who has cast it.
    fn push(&mut self, seat: usize, vote: Vote) {
        self.hear(seat, LIAR, vote);
        self.deliver(seat, |said| *said == vote);
    }

    /// The coin, if the liar can know it yet.
    fn peek(&self, round: Round) -> Option<bool> {
        let mut toss = CoinShares::default();
        toss.add(LIAR, self.liars_coin.share(round));
        for seat in 0..3 {
            for vote in self.said(seat) {
                match vote {
                    Vote::Coin(of, share) if of == round => {
                        toss.add(ValidatorId(seat as u8), share)
                    }
                    _ => {}
                }
            }
        }
        let voice = &mut BallotWriter::new(LIAR, self.seats[0].1.committee);
        fixed_coin(round).or_else(|| self.liars_coin.reveal(round, &mut toss, voice))
    }

    /// One round of the attack in HoneyBadgerBFT's issue 59. Seats 0 and 1 hold `held` and seat 2
    /// the other value. The first two are led to the view {0,1} and so to show the coin; seat 2 is
    /// then led to the other value alone. Returns the coin.
    fn split(&mut self, round: Round, held: bool) -> bool {
        self.push(0, Vote::Bval(round, !held));
        self.push(1, Vote::Bval(round, held));
        self.push(1, Vote::Bval(round, !held));
        self.push(0, Vote::Bval(round, held));
        if round == FIRST_REAL_COIN {
            assert_eq!(self.peek(round), None, "the coin was shown before CONF");
        }
        for seat in [0, 1] {
            self.push(seat, Vote::Aux(round, held));
            self.deliver(seat, |vote| *vote == Vote::Aux(round, !held));
        }
        if round == FIRST_REAL_COIN {
            assert!((0..2).all(|seat| self.said(seat).contains(&Vote::Conf(round, View::Both))));
            [0, 1]
                .into_iter()
                .for_each(|seat| self.push(seat, Vote::Conf(round, View::Both)));
        }
        let coin = self
            .peek(round)
            .expect("two honest shares and the liar's make a coin");
        self.push(2, Vote::Bval(round, !coin));
        self.push(2, Vote::Aux(round, !coin));
        self.push(2, Vote::Conf(round, View::Only(!coin)));
        for seat in [2, 0, 1] {
            self.deliver(seat, |vote| vote.round() == Some(round));
        }
        coin
    }
}

#[test]
fn a_liar_who_knows_the_coin_can_keep_the_honest_apart() {
    let mut table = Table::new(&Founders::new(4), Epoch(0), 1, [false, false, true]);
    let coin = table.split(1, false);
    assert!(table.said(0).contains(&Vote::Aux(2, coin)));
    assert!(table.said(2).contains(&Vote::Bval(2, !coin)));
}

#[test]
fn a_liar_learns_a_real_coin_too_late_to_keep_the_honest_apart() {
    let founders = Founders::new(4);
    for epoch in (0..8).map(Epoch) {
        let mut table = Table::new(&founders, epoch, FIRST_REAL_COIN, [false, false, true]);
        let coin = table.split(FIRST_REAL_COIN, false);
        for seat in 0..3 {
            assert!(
                table
                    .said(seat)
                    .contains(&Vote::Bval(FIRST_REAL_COIN + 1, coin))
            );
        }
    }
}

#[test]
fn a_value_is_relayed_in_a_round_already_left() {
    let mut table = Table::new(&Founders::new(4), Epoch(0), 3, [false, false, true]);
    [1, 0]
        .into_iter()
        .for_each(|seat| table.push(seat, Vote::Bval(3, false)));
    table.push(0, Vote::Aux(3, false));
    assert!(table.said(0).contains(&Vote::Bval(4, false)));

    table.push(0, Vote::Bval(3, true));
    assert!(table.said(0).contains(&Vote::Bval(3, true)));
    assert_eq!(table.seats[0].1.marks, [Mark::LateBvalRelay]);
}

#[test]
fn a_value_accepted_late_sways_a_validator_only_once_someone_honest_backs_it() {
    let mut table = Table::new(&Founders::new(4), Epoch(0), 3, [false, false, true]);
    [1, 0]
        .into_iter()
        .for_each(|seat| table.push(seat, Vote::Bval(3, false)));
    table.push(0, Vote::Aux(3, false));
    table.push(0, Vote::Bval(3, true));
    table.hear(0, LIAR, Vote::Aux(4, true));
    assert!(!table.said(0).contains(&Vote::Aux(4, true)));

    table.hear(0, ValidatorId(2), Vote::Aux(4, true));
    assert!(table.said(0).contains(&Vote::Aux(4, true)));
}

#[test]
fn a_value_that_the_coin_went_against_is_not_carried_over() {
    let mut table = Table::new(&Founders::new(4), Epoch(0), 1, [false, false, true]);
    [0, 1]
        .into_iter()
        .for_each(|seat| table.push(seat, Vote::Bval(1, false)));
    table.push(0, Vote::Bval(1, true));
    table.push(0, Vote::Aux(1, false));
    assert_eq!(table.seats[0].0.decision(), Some(false));

    // Were the liar's 1 to count, the view would be {0,1}, and the next coin would undo the decision.
    table.hear(0, LIAR, Vote::Aux(2, true));
    table.hear(0, ValidatorId(1), Vote::Aux(2, false));
    assert!(table.said(0).iter().all(|vote| vote.round() < Some(3)));
    assert!(
        !table
            .said(0)
            .iter()
            .any(|vote| matches!(vote, Vote::Conf(..)))
    );
}

#[test]
fn a_validator_that_decides_alone_goes_on_voting_until_the_others_have_decided() {
    let mut table = Table::new(&Founders::new(4), Epoch(0), 3, [true, true, false]);
    [0, 1]
        .into_iter()
        .for_each(|seat| table.push(seat, Vote::Bval(3, true)));
    [1, 0, 2]
        .into_iter()
        .for_each(|seat| table.push(seat, Vote::Bval(3, false)));
    table.push(0, Vote::Aux(3, true));
    let decisions = |table: &Table| table.seats.each_ref().map(|(seat, _)| seat.decision());
    assert_eq!(decisions(&table), [Some(true), None, None]);

    (0..3)
        .cycle()
        .take(30)
        .for_each(|seat| table.deliver(seat, |_| true));
    assert_eq!(decisions(&table), [Some(true); 3]);
}

#[test]
fn a_zero_counts_in_the_first_round_even_for_those_who_may_not_cast_one() {
    // Seat 2 has seen another pick win. The others can't see that win without its help here.
    let mut table = Table::new(&Founders::new(4), Epoch(0), 0, [true, true, false]);
    for (seat, value) in [(0, true), (1, true), (2, false), (2, true)] {
        let (agreement, voice) = &mut table.seats[seat];
        agreement.admit(value);
        agreement.advance(voice);
    }
    (0..3)
        .cycle()
        .take(30)
        .for_each(|seat| table.deliver(seat, |_| true));
    assert!(
        table
            .seats
            .iter()
            .all(|(seat, _)| seat.decision() == Some(true))
    );
}

#[test]
fn votes_for_far_rounds_are_not_kept() {
    let mut table = Table::new(&Founders::new(4), Epoch(0), 0, [true; 3]);
    let (agreement, _) = &mut table.seats[0];
    let mut is_kept = |round| {
        agreement.hear(LIAR, Vote::Aux(round, true)).unwrap();
        agreement.hear(LIAR, Vote::Aux(round, false)).is_err()
    };
    assert_eq!(
        (0..=Round::MAX).filter(|round| is_kept(*round)).count(),
        1 + ROUNDS_AHEAD
    );
}
