//! When a process may *deny* its next batch, by telling a reader "not final", "pending" or "the latest".
//!
//! The reader may have seen that batch elsewhere a moment ago. So the process must know that the batch
//! was not final when the read arrived. It knows that from the *words* of the committee that makes the batch:
//!
//! - **A member** needs a quorum's heartbeats, which may include its own, to say that they have not
//!   signed. Any quorum of signers would share an honest validator with those.
//! - **Any other process** needs f + 1 members to deny the batch, since one of those is honest. It asks
//!   them only while a read waits.
//!
//! A word covers the reads that arrived before its question left. It also shows its speaker's clock, and
//! no batch is final before an honest clock has reached its cutoff. So it covers later reads too, until
//! the batch is nearly due by that clock or by ours. Only reads around a cutoff have to wait for new words.

use tidemark_types::Epoch;

use super::answers::Word;
use super::{Follower, is_due};
use crate::query::{Asked, Query, Source};
use crate::timers::CLOCK_SLACK_MS;
use crate::{Now, Server};

impl Follower {
    /// Asks the committee whether our next batch is final, unless its heartbeats tell us.
    pub fn on_read_waiting(&mut self, now: Now) {
        let (epoch, at) = (self.ledger.next_epoch(), now.steady_ms);
        let members = &self.genesis.at(epoch).membership;
        let is_member =
            |key: Option<_>| key.is_some_and(|it| members.validator_with(&it).is_some());
        if !is_member(self.key) && is_due(&mut self.timers.denials, at, self.tuning.heartbeat_ms) {
            let key = |it: &Server| self.sources.key(&Source::Server(it.clone()));
            let servers = self.sources.urls().into_iter();
            let servers = servers.filter(|it| is_member(key(it)));
            (self.out.queries).extend(servers.map(|it| (it, Query::IsFinal { epoch, at })));
        }
    }

    /// Takes in a server's word that an epoch has no batch, and ends in so long by its clock.
    pub fn on_denial(&mut self, now: Now, asked: Asked, epoch: Epoch, due_in_ms: u64) {
        let (from, era) = (Source::Server(asked.server), self.genesis.at(epoch));
        let member = (self.sources.key(&from)).and_then(|it| era.membership.validator_with(&it));
        if let Some(member) = member.filter(|_| self.knows_who_is_in_office(now))
            && self.answers.is_since_pause(asked.at)
        {
            let word = Word {
                asked_at: asked.at,
                clock_ms: self.genesis.cutoff_ms(epoch).saturating_sub(due_in_ms),
            };
            (self.answers.denials).note((era.number(), member), epoch, word);
        }
    }

    /// The time, by both our clocks, before which our next batch is surely not final. It may be yet to come.
    pub(super) fn not_final_before(&self, now: Now) -> Option<Now> {
        let next = self.ledger.next_epoch();
        let due_ms = self.genesis.cutoff_ms(next).saturating_sub(CLOCK_SLACK_MS);
        let epoch_ms = u64::from(self.genesis.charter().epoch_ms);
        // Only the wall clock shows a short suspension.
        let due_here_at = (now.steady_ms.saturating_add(due_ms)).saturating_sub(now.unix_ms);
        let covers_until = |word: Word| {
            let due_there_at = word.asked_at + due_ms.saturating_sub(word.clock_ms).min(epoch_ms);
            word.asked_at.max(due_there_at.min(due_here_at))
        };
        let (era, count) = self.confirmers();
        let mut steady_ms = (self.answers.denials).agreed_at(era, next, count, covers_until)?;
        // Servers that may all be one can shorten what our clock allows, but not lengthen it.
        if self.urls_are_hearsay {
            steady_ms = steady_ms.min(due_here_at);
        }
        let unix_ms = (now.unix_ms.saturating_add(steady_ms)).saturating_sub(now.steady_ms);
        Some(Now { unix_ms, steady_ms })
    }
}
