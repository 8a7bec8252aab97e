//! Checks that no honest process would tell a reader "not final" of a batch that has long been final.

use tidemark_protocol::Freshness;
use tidemark_types::Epoch;

use super::World;
use crate::log::{Rule, Situation};
use crate::scenario::{Harm, Role};

impl World<'_> {
    /// Judges what a host's API would answer now, by the last freshness that its process published.
    pub(super) fn check_denial(&mut self, index: usize) {
        let host = &self.hosts[index];
        // The batches before a rescue are known to be final, even if the archive lacks them.
        let rescued_at = host.disk.genesis.last_restart().map(|it| it.epoch);
        let (id, lacked) = (
            host.id,
            host.disk.next_epoch().max(rescued_at.unwrap_or_default()),
        );
        let (Some(process), Some(seen)) =
            (&host.process, self.record.anchored.get(lacked.0 as usize))
        else {
            return;
        };
        let age_ms = self.unix_ms() - seen.at_ms;
        if self.liars.contains(id) || age_ms <= self.longest_denial_ms(index, lacked) {
            return;
        }
        self.log.saw(Situation::LongBehind);
        if (process.freshness).may_deny(host.now(self.agenda.now()).unix_ms) {
            let evidence = format_args!("v{id} denies batch {lacked}, final for {age_ms} ms");
            self.log.fail(Rule::NoStaleDenial, evidence);
        }
    }

    /// For how long after a batch is final a host may go on denying it.
    fn longest_denial_ms(&self, index: usize, epoch: Epoch) -> u64 {
        let (host, scenario) = (&self.hosts[index], self.scenario);
        // One that is outside the batch's committee has its confirmation from a member's.
        let members = self.era_at(epoch).members;
        let hops = if members.contains(host.id) { 1 } else { 2 };
        // A wrong clock can carry a confirmation on for an epoch.
        let steps = |harm: &Harm| matches!(harm, Harm::StepClock(it, _) if it.contains(host.id));
        let is_clock_wrong = scenario.roles[host.id.index()] == Role::WrongClock
            || scenario.blows.iter().any(|it| steps(&it.harm));
        let error_ms = match is_clock_wrong {
            true => scenario.scale.epoch_ms(),
            false => scenario.skew_ms,
        };
        hops * Freshness::LASTS_MS + error_ms
    }
}
