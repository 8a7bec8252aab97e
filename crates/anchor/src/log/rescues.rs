//! Checks the rescues that are offered, and stores the one that passes.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Epoch, Genesis, Handover, Objections, Rescue, SignedRescue, SignedTestimony};

use super::{Log, Rejection};
use crate::awaited::Awaited;
use crate::pins::Pins;
use crate::testimonies;

impl Log {
    /// Takes a rescue, unless the log has it already. On success it is on disk.
    pub fn rescue(&self, signed: Arc<SignedRescue>) -> Result<(), Rejection> {
        self.write(|writer| {
            let eras = self.eras().announced_before(self.next());
            let is_this =
                |it: &Handover| matches!(it, Handover::Rescue(it) if it.rescue == signed.rescue);
            if eras.handovers_after(0).any(is_this) {
                return Ok(());
            }
            if !self.state().takes_rescues() {
                return Err(Rejection::Unsure);
            }
            // A log that is being refilled may know of eras that its batches have yet to reach. It
            // gets ready before it has reached one only if the newest committee has given that up.
            let is_ahead = |it: &Handover| match it {
                Handover::Batch(signed) => signed.header.epoch >= self.next(),
                Handover::Rescue(signed) => signed.rescue.first_epoch() > self.next(),
            };
            let due = self.due_rescue(&eras)?;
            let known = writer.pins.as_ref().map_or(&eras, Pins::eras);
            if signed.rescue != due || known.handovers_after(0).any(is_ahead) {
                return Err(Rejection::StaleRescue);
            }
            signed.verify(&eras).map_err(Rejection::UnsignedRescue)?;
            self.check_testimonies(&eras, &signed)?;
            self.eras.add(&Handover::Rescue(signed))?;
            // Any batch that was waiting has now been replaced.
            *self.awaited.lock() = Awaited::new(self.genesis.editions());
            self.take_stock(writer)
        })
    }

    /// Keeps a signer's testimony, if it is about the rescue that is due. On success it is on disk.
    /// Only one thread may call this.
    pub fn hear_testimony(&self, signed: &SignedTestimony) -> Result<(), Rejection> {
        if !signed.is_genuine(&self.eras()) {
            return Err(Rejection::UnsignedTestimony);
        }
        let eras = self.eras().announced_before(self.next());
        if signed.rescue == self.due_rescue(&eras)?.hash() {
            let keep = || testimonies::keep(&self.folder, signed);
            self.stalls.time(keep).map_err(Rejection::Unkept)?;
        }
        Ok(())
    }

    /// Whoever collects the signatures checks this too, but may be a liar.
    fn check_testimonies(&self, eras: &Genesis, signed: &SignedRescue) -> Result<(), Rejection> {
        let (hash, mut signers) = (signed.rescue.hash(), BTreeMap::new());
        for key in signed.signatures.iter().map(|it| it.key) {
            let said = testimonies::read(&self.folder, eras, hash, &key);
            signers.insert(key, said.map_err(Rejection::Unkept)?);
        }
        match Objections::to(&signed.rescue, eras, &signers) {
            it if !it.unsure.is_empty() => Err(Rejection::Unwitnessed),
            it if !it.uncopied.is_empty() => Err(Rejection::Uncopied),
            _ => Ok(()),
        }
    }

    /// The rescue that goes on from the last batch.
    fn due_rescue(&self, eras: &Genesis) -> tidemark_store::Result<Rescue> {
        let last = (self.next().0.checked_sub(1)).map(|it| self.batches.read(Epoch(it)));
        Ok(Rescue::after(
            eras,
            last.transpose()?.map(|it| it.batch.header),
        ))
    }
}
