//! Faulty validators that work together to slow an epoch down.
//!
//! They hear each message the moment that it is sent, and choose when their own messages arrive.
//! They never sign a batch, answer a fetch or send a coin share.

use std::collections::BTreeSet;
use std::rc::Rc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_types::{Committee, Epoch, Hash, ValidatorId, ValidatorSet};

use super::Founders;
use super::mesh::{Conduct, Event, Lie, Mesh, Network, Time};
use super::world::{Played, World};
use crate::subset::ballot::fixed_coin;
use crate::subset::{Ballot, Endorsement, Pick, Round, View, Vote, patience_ms};

/// What the liars do in one epoch.
#[derive(Clone, Debug)]
pub struct Plan {
    /// When they show a lying favourite's pick, or feed their digests to an honest favourite.
    pub at: Time,
    /// Who is shown the pick, and is given the digests. An honest favourite always is.
    pub confidants: ValidatorSet,
    /// Whether the others must spend a round trip on fetching those digests, or what they list.
    pub is_secret: bool,
    /// To whom they vouch for the favourite's pick, and how long after it is made.
    pub backing: (ValidatorSet, Time),
    /// Whether they hurry the other picks along, so that the honest vote against the favourite sooner.
    pub hurries_rivals: bool,
    /// The seed of their votes on the favourite's pick, if they cast any.
    pub steering: Option<u64>,
}

impl Plan {
    /// The liars say nothing at all.
    pub const SILENCE: Self = Self {
        at: Time::MAX / 2,
        confidants: ValidatorSet::EMPTY,
        is_secret: true,
        backing: (ValidatorSet::EMPTY, 0),
        hurries_rivals: false,
        steering: None,
    };

    pub fn draw(rng: &mut ChaCha8Rng, is_favourite_lying: bool) -> Self {
        Self {
            at: rng.random_range(0..if is_favourite_lying { 1600 } else { 350 }),
            confidants: some_validators(rng),
            is_secret: rng.random_bool(0.7),
            backing: (some_validators(rng), rng.random_range(0..1500)),
            hurries_rivals: rng.random(),
            steering: rng.random_bool(0.8).then(|| rng.random()),
        }
    }

    /// This plan with one of its choices drawn afresh.
    pub fn vary(&self, rng: &mut ChaCha8Rng, is_favourite_lying: bool) -> Self {
        let (fresh, old) = (Self::draw(rng, is_favourite_lying), self.clone());
        match rng.random_range(0..5) {
            0 => Self {
                at: fresh.at,
                ..old
            },
            1 => Self {
                confidants: fresh.confidants,
                ..old
            },
            2 => Self {
                backing: fresh.backing,
                ..old
            },
            3 => Self {
                hurries_rivals: fresh.hurries_rivals,
                is_secret: fresh.is_secret,
                ..old
            },
            _ => Self {
                steering: fresh.steering,
                ..old
            },
        }
    }
}

/// Nobody, everybody, some whole regions or some single validators.
fn some_validators(rng: &mut ChaCha8Rng) -> ValidatorSet {
    ValidatorSet(match rng.random_range(0..6) {
        0 => 0,
        1 => u128::MAX,
        2 | 3 => u128::from_le_bytes([rng.random(); 16]),
        _ => rng.random(),
    })
}

/// The liars, carrying out a plan.
pub struct Plot<'a> {
    founders: &'a Founders,
    world: World,
    epoch: Epoch,
    liars: ValidatorSet,
    favourite: ValidatorId,
    plan: Plan,
    /// The honest digests so far, earliest first.
    digests: Vec<(ValidatorId, Hash)>,
    /// The picks and rounds that they have acted on.
    picks: ValidatorSet,
    rounds: BTreeSet<Round>,
    lies: Vec<Lie>,
}

impl<'a> Plot<'a> {
    /// Plays an epoch.
    pub fn play(
        founders: &'a Founders,
        epoch: Epoch,
        order: &[ValidatorId],
        liars: ValidatorSet,
        plan: Plan,
    ) -> Played {
        let committee = founders.genesis.committee();
        let (world, favourite) = (World::new(committee), order[0]);
        let (digests, picks, rounds, lies) = Default::default();
        let plot = Self {
            founders,
            world: world.clone(),
            epoch,
            liars,
            favourite,
            plan,
            digests,
            picks,
            rounds,
            lies,
        };
        let mut mesh = Mesh::new(founders, epoch, order.to_vec(), plot);
        let honest = committee.everyone() - liars;
        for id in honest.iter() {
            mesh.join(id, Conduct::Honest, [world.seals(id, honest), 0], &[]);
            let distance = world.distance(id, answering(committee, liars, favourite));
            mesh.wait_for(committee.everyone(), patience_ms(distance));
        }
        world.play(&mut mesh, favourite)
    }

    fn everyone(&self) -> ValidatorSet {
        self.founders.genesis.committee().everyone()
    }

    /// Each liar has two digests: one for the favourite's pick, and one for the other picks.
    fn digest(liar: ValidatorId, is_for_favourite: bool) -> Hash {
        Hash::tagged("lie", &(liar, is_for_favourite))
    }

    fn all_say(&mut self, at: Time, to: ValidatorSet, ballot: Ballot) {
        let ballot = Rc::new(ballot);
        let lie = |liar| Lie {
            at,
            to,
            event: Event::Ballot(liar, ballot.clone()),
        };
        self.lies.extend(self.liars.iter().map(lie));
    }

    fn hand_out_digests(&mut self) {
        let Plan {
            at,
            confidants,
            is_secret,
            hurries_rivals,
            ..
        } = self.plan;
        let favourite = ValidatorSet::of(self.favourite);
        let fed = if is_secret {
            confidants | favourite
        } else {
            self.everyone()
        };
        let hurried = if hurries_rivals {
            self.everyone() - favourite
        } else {
            ValidatorSet::EMPTY
        };
        for liar in self.liars.iter() {
            let digest =
                |is_for_favourite| Event::Digest(liar, Self::digest(liar, is_for_favourite));
            self.lies.push(Lie {
                at,
                to: fed,
                event: digest(true),
            });
            self.lies.push(Lie {
                at: 0,
                to: hurried,
                event: digest(false),
            });
        }
    }

    fn on_digest(&mut self, now: Time, owner: ValidatorId, hash: Hash) {
        if self.digests.is_empty() {
            self.hand_out_digests();
            self.steer(now, 0);
        }
        if self.digests.contains(&(owner, hash)) {
            return;
        }
        self.digests.push((owner, hash));
        let quorum = self.founders.genesis.committee().quorum();
        if self.liars.contains(self.favourite) && self.digests.len() + self.liars.len() == quorum {
            let ours = self
                .liars
                .iter()
                .map(|liar| (liar, Self::digest(liar, true)));
            let pick = Pick(ours.chain(self.digests.iter().copied()).collect());
            let at = self.plan.at.max(now);
            self.back_favourite(at, pick.hash());
            let showing = Ballot {
                picks: [(self.favourite, pick)].into(),
                ..Ballot::default()
            };
            let event = Event::Ballot(self.favourite, showing.into());
            self.lies.push(Lie {
                at,
                to: self.plan.confidants,
                event,
            });
        }
    }

    fn back_favourite(&mut self, made_at: Time, pick: Hash) {
        let (to, after) = self.plan.backing;
        for liar in self.liars.iter() {
            let Founders { genesis, keys, .. } = self.founders;
            let signed = Endorsement::sign(
                genesis,
                &keys[liar.index()],
                self.epoch,
                self.favourite,
                pick,
            );
            let ballot = Ballot {
                endorsement: Some(signed),
                ..backing(self.favourite, pick)
            };
            self.lies.push(Lie {
                at: made_at + after,
                to,
                event: Event::Ballot(liar, ballot.into()),
            });
        }
    }

    fn on_ballot(&mut self, now: Time, from: ValidatorId, ballot: &Ballot) {
        if let Some(pick) = ballot.picks.get(&from).filter(|_| self.picks.insert(from)) {
            if from == self.favourite {
                self.back_favourite(now, pick.hash());
            } else if self.plan.hurries_rivals {
                let mut ballot = backing(from, pick.hash());
                ballot.cast(from, Vote::Aux(0, true));
                self.all_say(now, self.everyone(), ballot);
            }
        }
        for (vote, subjects) in &ballot.votes {
            if let Some(round) = vote.round().filter(|_| subjects.contains(self.favourite)) {
                self.steer(now, round + 1);
            }
        }
    }

    /// Tries to leave the honest validators split at the end of a round. Where the coin is known,
    /// most of their votes go against it.
    fn steer(&mut self, now: Time, round: Round) {
        let Some(seed) = self.plan.steering.filter(|_| self.rounds.insert(round)) else {
            return;
        };
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ u64::from(round));
        let coin = fixed_coin(round).unwrap_or_else(|| rng.random());
        let victims = some_validators(rng);
        let rest = some_validators(rng) - victims;
        let mut votes = vec![
            (victims, Vote::Aux(round, !coin)),
            (rest, Vote::Aux(round, coin)),
        ];
        if round > 0 {
            votes.push((some_validators(rng) | victims, Vote::Bval(round, !coin)));
            votes.push((some_validators(rng), Vote::Bval(round, coin)));
        }
        if fixed_coin(round).is_none() {
            votes.push((victims, Vote::Conf(round, View::Only(!coin))));
        }
        for (to, vote) in votes {
            let mut ballot = Ballot::default();
            ballot.cast(self.favourite, vote);
            self.all_say(now, to, ballot);
        }
    }
}

/// Who answers heartbeats promptly. Liars make distances seem long when one of them is to be
/// waited for or judged, and short when an honest validator is.
pub fn answering(
    committee: Committee,
    liars: ValidatorSet,
    favourite: ValidatorId,
) -> ValidatorSet {
    if liars.contains(favourite) {
        committee.everyone() - liars
    } else {
        committee.everyone()
    }
}

fn backing(owner: ValidatorId, pick: Hash) -> Ballot {
    Ballot {
        echoes: [(owner, pick)].into(),
        readies: [(owner, pick)].into(),
        ..Ballot::default()
    }
}

impl Network for Plot<'_> {
    fn delay(&mut self, now: Time, from: ValidatorId, to: ValidatorId) -> Option<Time> {
        self.world.delay(now, from, to)
    }

    fn overhear(&mut self, now: Time, from: ValidatorId, event: &Event) -> Vec<Lie> {
        match event {
            Event::Digest(owner, hash) => self.on_digest(now, *owner, *hash),
            Event::Ballot(_, ballot) => self.on_ballot(now, from, ballot),
            _ => {}
        }
        std::mem::take(&mut self.lies)
    }
}
