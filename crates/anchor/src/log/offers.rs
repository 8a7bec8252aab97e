//! Checks the batches that are offered, and stores those that pass.

use std::thread;
use std::time::Instant;

use tidemark_types::api::Offer;
use tidemark_types::{Epoch, Genesis, Handover, Invalid, SignedHeader};

use super::{Log, LogWriter, Rejection};

/// Fewer batches than this are not worth another thread.
const BATCHES_A_THREAD: usize = 64;

impl Log {
    /// Checks that a quorum has signed a header, and that its batch has this many results.
    pub fn check_head(&self, batch: &SignedHeader, results: u32) -> Result<(), Rejection> {
        let checked = match batch.header.results.count == results {
            true => batch.verify(&self.eras()),
            false => Err(Invalid::Contents),
        };
        checked.map_err(|why| Rejection::Invalid(batch.header.epoch, why))
    }

    /// Appends consecutive batches, skipping any that the log already holds. On success all of them
    /// are on disk.
    pub fn offer(&self, offers: &[Offer]) -> Result<(), Rejection> {
        for (before, after) in offers.iter().zip(offers.iter().skip(1)) {
            let (before, after) = (&before.batch.header, &after.batch.header);
            if after.epoch != before.epoch.next() || after.previous != before.hash() {
                return Err(Rejection::Invalid(after.epoch, Invalid::Coverage));
            }
        }
        // A handover changes who signs the later batches, so those can be verified only after the
        // handover has been stored.
        let mut runs = offers.split_inclusive(|offer| offer.batch.header.handover.is_some());
        // Every validator offers the same batches at about the same time. Verifying under the lock
        // means that only the first offer is verified, and the others are recognised as repeats.
        self.write(|writer| {
            if let Some(pins) = &mut writer.pins {
                pins.add(self.next(), offers.iter().rev().map(|it| &it.batch));
            }
            match runs.try_for_each(|run| self.extend(writer, run)) {
                Err(rejection) if rejection.is_fatal() => Err(rejection),
                outcome => self.take_stock(writer).and(outcome),
            }
        })
    }

    /// Takes in headers, last first, and returns the epoch from which it wants more.
    pub fn pin(&self, headers: &[SignedHeader]) -> Result<Option<Epoch>, Rejection> {
        self.write(|writer| {
            Ok(writer.pins.as_mut().and_then(|pins| {
                pins.add(self.next(), headers.iter());
                pins.wanted(self.next())
            }))
        })
    }

    fn extend(&self, writer: &mut LogWriter, offers: &[Offer]) -> Result<(), Rejection> {
        let next = self.next();
        let (repeats, fresh) =
            offers.split_at(offers.partition_point(|offer| offer.batch.header.epoch < next));

        repeats
            .iter()
            .rev()
            .filter(|it| self.batches.patches.lacks(it.batch.header.epoch))
            .try_for_each(|it| self.mend(writer, it))?;

        // The offers form a hash chain, so if the last repeated batch matches the log, so do all
        // those before it.
        if let Some(Offer { batch: last, .. }) = repeats.last() {
            let hash = last.header.hash();
            if Some(hash) != writer.tip && !self.bridge.lock().has(&last.header) {
                let anchored = self.batches.read(last.header.epoch)?.batch;
                if hash != anchored.header.hash() {
                    return self.reject_rival(writer, anchored, last);
                }
            }
        }

        let Some(Offer { batch: first, .. }) = fresh.first() else {
            return Ok(());
        };
        if !self.state().takes_batches() {
            return Err(Rejection::Unsure);
        }
        if first.header.epoch > next {
            return Err(Rejection::OutOfOrder(next));
        }
        if writer.tip.is_some_and(|tip| first.header.previous != tip) {
            let before = next
                .0
                .checked_sub(1)
                .ok_or(Rejection::Invalid(next, Invalid::Coverage))?;
            return self.reject_rival(writer, self.batches.read(Epoch(before))?.batch, first);
        }

        let admits = |it: &Offer| match &writer.pins {
            Some(pins) => pins.admits(&it.batch.header),
            None => Some(true),
        };
        let real = fresh.iter().take_while(|it| admits(it) == Some(true));
        let (fresh, rest) = fresh.split_at(real.count());
        let doubt = rest.first().map(|it| match admits(it) {
            Some(_) => Rejection::Invalid(it.batch.header.epoch, Invalid::Coverage),
            None => Rejection::Unpinned(it.batch.header.epoch),
        });

        // Store the valid batches even if a later one is invalid. Otherwise an attacker could make
        // us verify the same batches again and again.
        let fault = self.first_fault(fresh);
        let sound = &fresh[..fault.map_or(fresh.len(), |(epoch, _)| (epoch.0 - next.0) as usize)];
        if let Some(last) = sound.last() {
            if writer.tip.is_none() {
                self.bridge.lock().begin(&first.header);
                return Err(Rejection::Unlinked);
            }
            let (named, held) = (
                last.batch.header.schedule.newest().editions,
                self.library.log(),
            );
            if self.awaited.lock().holds_back(named, &held, Instant::now()) {
                return Err(Rejection::Unamended(last.batch.header.epoch));
            }
            let followed = Genesis::clone(&self.eras()).follow_trusted(&last.batch);
            let invalid = |why| Rejection::Invalid(last.batch.header.epoch, why);
            let is_handover = followed.map_err(invalid)?;
            // The batch comes before its copy, so that the log never announces an era by a batch
            // that a rescue could still replace.
            self.batches.append(sound)?;
            if is_handover {
                self.eras.add(&Handover::Batch(last.batch.clone().into()))?;
            }
            let hash = last.batch.header.hash();
            writer.tip = Some(hash);
            *self.grew_at.lock() = Some(Instant::now());
            self.next.send_replace(self.batches.next());
            tracing::info!(from = next.0, to = last.batch.header.epoch.0, %hash, "anchored");
        }
        let fault = fault.map(|(epoch, why)| Rejection::Invalid(epoch, why));
        fault.or(doubt).map_or(Ok(()), Err)
    }

    /// Keeps a copy of a damaged batch, if it is the one that the next batch names.
    fn mend(&self, writer: &mut LogWriter, copy: &Offer) -> Result<(), Rejection> {
        let epoch = copy.batch.header.epoch;
        let bridged = self.bridge.lock().wanted().filter(|it| it.0 == epoch);
        let anchored = match bridged {
            Some((_, hash)) => hash,
            None if epoch.next() == self.next() => writer.tip.ok_or(Rejection::Unsure)?,
            None => self.batches.read(epoch.next())?.batch.header.previous,
        };
        if copy.batch.header.hash() != anchored {
            return Err(Rejection::Invalid(epoch, Invalid::Coverage));
        }
        if let Some((_, why)) = self.first_fault(std::slice::from_ref(copy)) {
            return Err(Rejection::Invalid(epoch, why));
        }
        let before = (epoch.0.checked_sub(1)).map(|it| self.batches.read(Epoch(it)));
        if let Some(Ok(Offer { batch: before, .. })) = &before
            && before.header.hash() != copy.batch.header.previous
        {
            return self.reject_rival(writer, before.clone(), &copy.batch);
        }
        if bridged.is_none() {
            return Ok(self.batches.patches.add(copy)?);
        }
        self.bridge.lock().lengthen(copy);
        if before.is_none_or(|it| it.is_ok()) {
            let copies = self.bridge.lock().take();
            for copy in copies {
                self.batches.patches.add(&copy)?;
                writer.tip = Some(copy.batch.header.hash());
            }
        }
        Ok(())
    }

    /// Verifies the offers' signatures and results, and returns the first failure. It uses every
    /// core for a long list, because all the gaps of an outage arrive at once.
    fn first_fault(&self, offers: &[Offer]) -> Option<(Epoch, Invalid)> {
        let eras = self.eras();
        let check = |share: &[Offer]| {
            share.iter().find_map(|Offer { batch, results }| {
                let signed = batch.verify(&eras);
                let why = signed
                    .and_then(|()| batch.header.verify_results(results))
                    .err()?;
                Some((batch.header.epoch, why))
            })
        };
        if offers.len() <= BATCHES_A_THREAD {
            return check(offers);
        }
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let shares = offers.chunks(offers.len().div_ceil(cores).max(BATCHES_A_THREAD));
        thread::scope(|scope| {
            let threads: Vec<_> = shares.map(|share| scope.spawn(|| check(share))).collect();
            threads
                .into_iter()
                .find_map(|thread| thread.join().expect("checks do not panic"))
        })
    }
}
