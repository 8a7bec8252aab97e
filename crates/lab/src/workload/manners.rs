//! How the load's clients behave. A trace says only who sends what, when, and next to which
//! validator, so any trace can be played with any manners.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidemark_client::First;
use tidemark_types::{Hash, SubmitterId, ValidatorId, ValidatorSet};

/// The sizes of the collectors next to one validator, by Zipf's weights, in hundredths.
const COLLECTOR_SIZES: [u32; 4] = [48, 24, 16, 12];

/// The options for clients that `bench` and `load` share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Manners {
    // Off by default, so that a workload's name alone keeps its meaning. Turn it on to measure
    // operators that run many keys. See journal/waves.md.
    /// This share of the submitters send through collectors of very unequal sizes. A collector is
    /// one client, which merges their requests, and the library chooses whom it asks.
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share, help_heading = CLIENTS)]
    pub fleets: f64,
    // Off by default, because clients that all prefer a few validators are the harder case. Turn it
    // on to measure clients that leave the choice to the library. See journal/waves.md.
    /// A lone client stays in its region, and the library chooses one of the nearest validators for
    /// it to ask first.
    #[arg(long, help_heading = CLIENTS)]
    pub spread: bool,
    // Off by default, so that the load signs as the library does. Turn it on to measure submitters
    // that sign each claim alone whatever the library does. See journal/bundles.md.
    /// Sign every claim alone. Otherwise a request's genuine claims share one signature.
    #[arg(long, help_heading = CLIENTS)]
    pub singles: bool,
    // Off by default, because our clients name their crowds, which saves the mesh much work. Turn
    // it on to measure clients that don't. See journal/crowds.md.
    /// A client that sends to several validators at once, as under `fanout`, does not say whom else
    /// it asks.
    #[arg(long, help_heading = CLIENTS)]
    pub unnamed_crowd: bool,
}

const CLIENTS: &str = "How clients behave";

/// One client that sends for many submitters, all of which are next to the same validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Collector {
    pub beside: ValidatorId,
    /// Its place by size among the collectors there, from 0.
    pub rank: usize,
}

impl Collector {
    /// Its place among all collectors.
    pub fn index(self) -> usize {
        self.beside.index() * COLLECTOR_SIZES.len() + self.rank
    }
}

impl Manners {
    /// The arguments that give these manners.
    pub(crate) fn arguments(&self) -> impl Iterator<Item = String> {
        let Self {
            fleets,
            spread,
            singles,
            unnamed_crowd,
        } = *self;
        let flags = [
            ("--spread", spread),
            ("--singles", singles),
            ("--unnamed-crowd", unnamed_crowd),
        ];
        let flags = flags.into_iter().filter(|(_, is_set)| *is_set);
        flags
            .map(|(flag, _)| flag.into())
            .chain([format!("--fleets={fleets}")])
    }

    /// The collectors of a mesh of this size, in the order of their indexes.
    pub(crate) fn collectors(&self, validators: usize) -> impl Iterator<Item = Collector> {
        let validators =
            (0..usize::from(self.fleets > 0.0) * validators).map(|it| ValidatorId(it as u8));
        validators.flat_map(|beside| {
            (0..COLLECTOR_SIZES.len()).map(move |rank| Collector { beside, rank })
        })
    }

    /// The collector of a submitter that is next to this validator, unless it sends for itself.
    pub(crate) fn collector(
        &self,
        seed: u64,
        submitter: SubmitterId,
        beside: ValidatorId,
    ) -> Option<Collector> {
        if self.fleets == 0.0 {
            return None;
        }
        let [a, b, c, d, ..] = Hash::tagged("tidemark/lab/fleet", &(seed, submitter)).0;
        let draw = f64::from(u32::from_le_bytes([a, b, c, d])) / 2f64.powi(32);
        let mut hundredths = 0;
        let rank = COLLECTOR_SIZES.iter().position(|size| {
            hundredths += size;
            draw < self.fleets * f64::from(hundredths) / 100.0
        })?;
        Some(Collector { beside, rank })
    }

    /// Whom the library is told to ask first, for a request that the trace sends to `validators`.
    pub(crate) fn first(&self, validators: ValidatorSet, is_collected: bool) -> First {
        match validators.len() {
            1 if self.spread || is_collected => First::Any,
            2.. if self.unnamed_crowd => First::AllUnnamed(validators),
            _ => First::All(validators),
        }
    }
}

fn share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|it| (0.0..=1.0).contains(it));
    share.ok_or("expected a share from 0 to 1, such as 0.75")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_given_share_of_submitters_are_in_collectors_of_unequal_sizes() {
        let percents = |fleets| {
            let manners = Manners {
                fleets,
                ..Manners::default()
            };
            let mut sizes = [0_u32; 4];
            (0..200_000)
                .filter_map(|it| manners.collector(1, SubmitterId(it), ValidatorId(3)))
                .for_each(|collector| sizes[collector.rank] += 1);
            sizes.map(|size| (size + 1_000) / 2_000)
        };
        assert_eq!(percents(0.0), [0; 4]);
        assert_eq!(percents(0.75), [36, 18, 12, 9]);
        assert_eq!(percents(1.0), COLLECTOR_SIZES);
    }

    #[test]
    fn the_library_chooses_for_collectors_and_under_spread_but_a_fan_out_keeps_its_validators() {
        let one = ValidatorSet::of(ValidatorId(2));
        let two = [2, 5].map(ValidatorId).into_iter().collect();
        let plain = Manners::default();
        let other = Manners {
            spread: true,
            unnamed_crowd: true,
            ..plain
        };
        assert_eq!(plain.first(one, false), First::All(one));
        assert_eq!(plain.first(one, true), First::Any);
        assert_eq!(other.first(one, false), First::Any);
        assert_eq!(plain.first(two, true), First::All(two));
        assert_eq!(other.first(two, false), First::AllUnnamed(two));
    }
}
