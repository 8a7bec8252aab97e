//! The links between validators, and all that goes wrong with them.

use std::collections::BTreeMap;

use tidemark_protocol::Channel;
use tidemark_types::{ValidatorId, ValidatorSet};

use crate::dice::Dice;
use crate::scenario::{Blow, Harm, Scenario, Weather};

/// One direction of one connection.
pub(super) type Link = (ValidatorId, ValidatorId, Channel);

pub(super) struct Network {
    dice: Dice,
    weather: Weather,
    chokes: Vec<Blow>,
    calm_at: u64,
    /// Each link's usual delay, in percent of the longest, and when its last packet arrives.
    links: BTreeMap<Link, (u64, u64)>,
    /// One side of each partition now in force.
    pub partitions: Vec<ValidatorSet>,
}

impl Network {
    pub fn new(scenario: &Scenario) -> Self {
        let chokes = scenario.blows.iter().filter(|blow| matches!(blow.harm, Harm::Choke(_)));
        Self {
            dice: Dice::new("network", scenario.seed),
            weather: scenario.weather,
            chokes: chokes.cloned().collect(),
            calm_at: scenario.calm_at,
            links: BTreeMap::new(),
            partitions: Vec::new(),
        }
    }

    pub fn weather(&self, now: u64) -> Weather {
        if now < self.calm_at { self.weather } else { Weather::default() }
    }

    pub fn connects(&self, from: ValidatorId, to: ValidatorId) -> bool {
        self.partitions.iter().all(|side| side.contains(from) == side.contains(to))
    }

    /// When a packet sent now arrives, if it does, and when it arrives again.
    pub fn arrivals(&mut self, now: u64, link: Link) -> [Option<u64>; 2] {
        let weather = self.weather(now);
        let Some(choked_ms) = self.choked_ms(now, link) else { return [None; 2] };
        let dice = &mut self.dice;
        if dice.percent(weather.loss) {
            return [None; 2];
        }
        // The calm would not be calm if the storm's delays reached far into it.
        let latest = self.calm_at.max(now) + Weather::default().link_ms;
        let (share, last) = self.links.entry(link).or_insert_with(|| (dice.roll(5..=80), 0));
        let delay_ms = weather.link_ms * (*share + dice.roll(0..=20)) / 100;
        *last = (now + delay_ms + choked_ms).clamp(*last, latest);

        let straggle = |dice: &mut Dice| (*last + dice.magnitude(weather.straggle_ms)).min(latest);
        let first = if dice.percent(weather.stragglers) { straggle(dice) } else { *last };
        [Some(first), dice.percent(weather.duplicates).then(|| straggle(dice))]
    }

    /// What chokes add to a link's delay, or none if one of them cuts it.
    fn choked_ms(&self, now: u64, (from, to, channel): Link) -> Option<u64> {
        let delay_ms = |blow: &Blow| match blow.harm {
            Harm::Choke(choke)
                if choke.from.contains(from)
                    && choke.to.contains(to)
                    && choke.channel.is_none_or(|choked| choked == channel) =>
            {
                choke.delay_ms
            }
            _ => Some(0),
        };
        let in_force = |blow: &&Blow| now < self.calm_at && blow.span.contains(&now);
        self.chokes.iter().filter(in_force).map(delay_ms).sum()
    }
}
