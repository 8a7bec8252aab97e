//! Checks that no honest process would deny a batch to a read that began after it was final anywhere.

use tidemark_protocol::{Asked, Freshness, ShellInput};
use tidemark_types::{Epoch, News};

use super::World;
use super::host::Local;
use super::inbox::Arrival;
use crate::log::{Rule, Situation};

impl World<'_> {
    /// Judges what a host's API would answer now, by the last freshness that its process published. The
    /// read arrives as soon as we see that the host lacks a final batch, and waits for as long as it does.
    pub(super) fn check_denial(&mut self, index: usize) {
        let (unix_ms, host) = (self.unix_ms(), &mut self.hosts[index]);
        // The batches before a rescue are known to be final, even if the archive lacks them.
        let rescued_at = host.disk.genesis.last_restart().map(|it| it.epoch);
        let lacked = host.disk.next_epoch().max(rescued_at.unwrap_or_default());
        let (id, now) = (host.id, host.now(self.agenda.now()));
        let Some(process) = host.process.as_mut().filter(|_| !self.liars.contains(id)) else {
            return;
        };
        let Some(seen) = self.record.anchored.get(lacked.0 as usize) else {
            return process.read = None;
        };
        process.read.take_if(|(epoch, _)| *epoch != lacked);
        let (_, arrival) = *process.read.get_or_insert((lacked, now));
        let age_ms = unix_ms - seen.at_ms;
        if age_ms > 2 * Freshness::LASTS_MS {
            self.log.saw(Situation::LongBehind);
        }
        if process.freshness.may_deny(arrival) || process.freshness.may_deny(now) {
            let evidence = format_args!("v{id} denies batch {lacked}, final for {age_ms} ms");
            self.log.fail(Rule::NoStaleDenial, evidence);
        }
    }

    /// Has a read wait at a process with no seat, which asks the committee only then.
    pub(super) fn read_latest(&mut self, index: usize) {
        let now = self.hosts[index].now(self.agenda.now());
        let freshness = self.process(index).freshness;
        if freshness.is_current && !freshness.may_deny(now) {
            let read = Local::Input(Arrival::Shell(ShellInput::ReadWaiting));
            self.later(self.agenda.now(), index, read);
        }
    }

    /// What a host says when it is asked whether a batch is final. A liar denies it for ever. An honest
    /// one that would have to wait gives no answer.
    pub(super) fn answer_whether_final(
        &self,
        index: usize,
        asked: Asked,
        epoch: Epoch,
    ) -> Option<ShellInput> {
        let host = &self.hosts[index];
        if self.liars.contains(host.id) {
            return Some(ShellInput::NotFinal(asked, epoch, u64::MAX));
        }
        let (now, status) = (host.now(self.agenda.now()), host.status(self.agenda.now())?);
        if epoch < status.next_epoch {
            let latest = Some(host.disk.archive.get(&epoch)?.signed.clone());
            let handovers = Vec::new();
            return Some(ShellInput::News(None, News { handovers, latest }));
        }
        let due_in_ms = self.genesis.cutoff_ms(epoch).saturating_sub(now.unix_ms);
        (status.freshness.may_deny(now)).then_some(ShellInput::NotFinal(asked, epoch, due_in_ms))
    }
}
