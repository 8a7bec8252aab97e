//! Keeps a slow disk free for the writes that the next batch waits for.
//!
//! Six syncs lie between a cutoff and its batch: of our closing parcel, digest, pick, echo of the
//! favourite's pick, vote, and the batch itself. Each answers the peers' one before. If the disk has
//! just begun on something else when that arrives, such as a parcel of the next epoch, it takes two
//! syncs' time and not one. So around a cutoff, other writes wait a little, to share the next of the six.
//!
//! Waiting is always safe, since a step's output waits with its writes.

use std::collections::BTreeMap;

use tidemark_types::{Epoch, Genesis};

use crate::subset::Note;
use crate::timers::SLOW_SYNC_MS;
use crate::{Event, Phase, Record};

/// How soon a step's sync should begin, soonest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// It is one of the six, or nothing is known that it could wait for.
    Now,
    /// It has votes that matter only if the favourite loses. One of the six is usually just behind.
    Soon,
    /// The agreement does not need it, and one of the six is on its way.
    WithNextVote,
    /// The same, if the cutoff is near. That is in so many milliseconds.
    BeforeCutoff(u64),
}

/// How long a disk's last two syncs took, in milliseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncTimes([u64; 2]);

impl SyncTimes {
    /// Notes how long a sync took.
    pub fn note(&mut self, ms: u64) {
        self.0 = [self.0[1], ms];
    }

    /// How long a sync usually takes. A single stall does not change that.
    pub(crate) fn usual_ms(self) -> u64 {
        self.0[0].min(self.0[1])
    }

    pub(crate) fn is_slow(self) -> bool {
        self.usual_ms() >= SLOW_SYNC_MS
    }

    /// How long a sync may be put off, which is at most one sync's time.
    pub(crate) fn patience_ms(self, urgency: Urgency) -> u64 {
        let sync_ms = self.usual_ms();
        match urgency {
            _ if !self.is_slow() => 0,
            Urgency::Soon => sync_ms / 4,
            Urgency::WithNextVote => sync_ms,
            Urgency::BeforeCutoff(ms) if ms < sync_ms => sync_ms,
            Urgency::Now | Urgency::BeforeCutoff(_) => 0,
        }
    }
}

/// For each seat that is serving, by era, the last epoch whose lane it has closed.
#[derive(Default)]
pub(crate) struct Closings(BTreeMap<u64, Option<Epoch>>);

impl Closings {
    /// The urgency of a seat's step. `next` is the first epoch that is not final.
    pub fn judge(
        &mut self,
        unix_ms: u64,
        (genesis, next): (&Genesis, Epoch),
        era: u64,
        (events, records): (&[Event], &[Record]),
    ) -> Urgency {
        let mut is_milestone = false;
        for event in events {
            match *event {
                Event::Phase(Phase::Serving) => _ = self.0.insert(era, None),
                Event::Phase(_) => _ = self.0.remove(&era),
                Event::Stage(epoch, _) => {
                    self.0
                        .entry(era)
                        .and_modify(|it| *it = Some(epoch).max(*it));
                }
                _ => continue,
            }
            is_milestone = true;
        }
        let Some(&closed) = self.0.get(&era).filter(|_| !is_milestone) else {
            return Urgency::Now;
        };
        let usual = match closed >= Some(next) {
            true => Urgency::WithNextVote,
            false => Urgency::BeforeCutoff(genesis.cutoff_ms(next).abs_diff(unix_ms)),
        };
        let of_record = |record: &Record| match record {
            Record::Note(_, Note::Said(said))
                if said.endorsement.is_none() && said.picks.is_empty() =>
            {
                Urgency::Soon
            }
            Record::Parcel(_)
            | Record::Digest(_)
            | Record::Note(_, Note::Echoed(..))
            | Record::Witnessed(..)
            | Record::RestartState(_) => usual,
            _ => Urgency::Now,
        };
        records.iter().map(of_record).fold(usual, Urgency::min)
    }
}
