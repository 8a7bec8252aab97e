//! Generates random faults for `--chaos`, in episodes. An episode is a quiet period, a few
//! overlapping faults, their repairs, and a wait until every validator has recovered.
//!
//! Any number of validators may be killed, paused or cut off. But those that lose their disks in
//! one episode, together with those that are faulty throughout, are never more than f, because
//! beyond that the mesh is meant to stop.

use anyhow::Result;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_client::unix_ms;
use tidemark_types::Committee;

use super::Player;
use crate::workload::{Action, PlannedFault};

/// The random generator's stream. It makes these choices independent of the workload's, which come
/// from the same seed.
const STREAM: u64 = u64::from_le_bytes(*b"   chaos");

/// An endless series of episodes, fixed by a seed.
pub struct Chaos {
    rng: ChaCha8Rng,
    epoch_ms: u64,
    sound: Vec<usize>,
    /// How many more validators may be unavailable without losing the quorum.
    spare: usize,
}

#[derive(Clone, Copy)]
enum Trouble {
    Crash,
    Pause,
    Partition,
    LostDisks,
    Anchor,
}

impl Chaos {
    /// Episodes that leave the `faulty` validators alone.
    pub fn new(committee: Committee, faulty: &[usize], epoch_ms: u64, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(STREAM);
        let sound = (0..committee.size())
            .filter(|index| !faulty.contains(index))
            .collect();
        Self {
            rng,
            epoch_ms,
            sound,
            spare: committee.faults().saturating_sub(faulty.len()),
        }
    }

    /// Plays episodes from `start_ms` on, as long as they fit before `end_ms`.
    pub async fn play(mut self, player: &Player<'_>, start_ms: u64, end_ms: u64) -> Result<()> {
        loop {
            let (episode, origin_ms) = (self.episode(), start_ms.max(unix_ms()));
            if episode.iter().any(|fault| origin_ms + fault.at_ms > end_ms) {
                return Ok(());
            }
            player.play(&episode, origin_ms).await?;
        }
    }

    fn episode(&mut self) -> Vec<PlannedFault> {
        use Trouble::*;
        let mut troubles = [Crash, Pause, Partition, LostDisks, Anchor];
        troubles.shuffle(&mut self.rng);
        let mut untouched = self.sound.clone();
        untouched.shuffle(&mut self.rng);

        let mut script = Vec::new();
        for &trouble in &troubles[..self.rng.random_range(1..=3)] {
            let Some((harm, cure)) = self.draw(trouble, &mut untouched) else {
                continue;
            };
            // The quiet period is long enough to take the backup that a rollback needs.
            let begins = self
                .rng
                .random_range(self.epoch_ms * 3 / 2..self.epoch_ms * 5 / 2);
            let longest = if self.rng.random() {
                self.epoch_ms / 4
            } else {
                self.epoch_ms * 4
            };
            script.push(PlannedFault {
                at_ms: begins,
                action: harm,
            });
            script.push(PlannedFault {
                at_ms: begins + self.rng.random_range(1..longest),
                action: cure,
            });
        }
        script.sort_by_key(|fault| fault.at_ms);
        let at_ms = script.last().map_or(0, |last| last.at_ms);
        script.push(PlannedFault {
            at_ms,
            action: Action::AwaitWhole {
                validators: self.sound.clone(),
            },
        });
        script
    }

    /// A random fault, and the action that repairs it.
    fn draw(&mut self, trouble: Trouble, untouched: &mut Vec<usize>) -> Option<(Action, Action)> {
        // Mostly a minority, so that most of a run has a quorum to put to the test.
        let most = if self.rng.random_ratio(2, 3) {
            self.spare.max(1)
        } else {
            self.sound.len()
        };
        let mut victims = |rng: &mut ChaCha8Rng, most: usize| {
            let count = rng
                .random_range(1..=most.max(1))
                .min(most)
                .min(untouched.len());
            (count > 0).then(|| untouched.split_off(untouched.len() - count))
        };
        Some(match trouble {
            Trouble::Crash => {
                let validators = victims(&mut self.rng, most)?;
                (
                    Action::Kill {
                        validators: validators.clone(),
                    },
                    Action::Restart { validators },
                )
            }
            Trouble::Pause => {
                let validators = victims(&mut self.rng, most)?;
                (
                    Action::Pause {
                        validators: validators.clone(),
                    },
                    Action::Resume { validators },
                )
            }
            Trouble::LostDisks => {
                let validators = victims(&mut self.rng, self.spare)?;
                let kill = Action::Kill {
                    validators: validators.clone(),
                };
                match self.rng.random_range(0..3) {
                    0 => (kill, Action::Wipe { validators }),
                    1 => (kill, Action::Rollback { validators }),
                    _ => (kill, Action::Damage { validators }),
                }
            }
            Trouble::Partition => {
                let count = self.rng.random_range(1..=most);
                let cut_off: Vec<_> = self.sound.sample(&mut self.rng, count).copied().collect();
                let sides = cut_off.chunks(self.rng.random_range(1..=count));
                (
                    Action::Partition {
                        sides: sides.map(Vec::from).collect(),
                    },
                    Action::Heal,
                )
            }
            Trouble::Anchor if self.rng.random_ratio(1, 4) => {
                (Action::KillAnchor, Action::WipeAnchor)
            }
            Trouble::Anchor => (Action::KillAnchor, Action::RestartAnchor),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::mem::discriminant;

    use super::*;
    use crate::faults::nodes;
    use crate::mesh::Node;

    fn episodes(faulty: &[usize]) -> Vec<Vec<PlannedFault>> {
        let mut chaos = Chaos::new(Committee::new(25).unwrap(), faulty, 12_000, 1);
        (0..1000).map(|_| chaos.episode()).collect()
    }

    #[test]
    fn lost_disks_and_faulty_validators_together_reach_f_and_never_pass_it() {
        let lost = |fault: &PlannedFault| match &fault.action {
            Action::Wipe { validators }
            | Action::Rollback { validators }
            | Action::Damage { validators } => validators.len(),
            _ => 0,
        };
        let episodes = episodes(&[0, 1, 2]);
        assert_eq!(
            episodes
                .iter()
                .map(|episode| episode.iter().map(lost).sum())
                .max(),
            Some(5)
        );
        let mut touched = episodes
            .iter()
            .flatten()
            .flat_map(|fault| nodes(&fault.action));
        assert!(!touched.any(|node| matches!(node, Node::Validator(0..=2))));
    }

    #[test]
    fn every_action_is_drawn() {
        let faults = episodes(&[]).concat();
        let kinds: HashSet<_> = faults
            .iter()
            .map(|fault| discriminant(&fault.action))
            .collect();
        assert_eq!(kinds.len(), 13);
    }
}
