//! Checks that whoever signs a batch has first synced, beside its key, the batch before it and the recipe of
//! this one. A rescue relies on both.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::{Message, Packet};
use tidemark_types::{Epoch, FinalBatch, Hash, ValidatorId};

use crate::disk::KeyFolder;
use crate::log::{Rule, RunLog};

/// For the hash of each batch, what each honest signer's key folder had when its signature first left.
#[derive(Default)]
pub(super) struct Signings(BTreeMap<Hash, BTreeMap<ValidatorId, Held>>);

struct Held {
    batches_before: Epoch,
    last_recipe: Option<Epoch>,
}

impl Signings {
    pub fn sends(&mut self, id: ValidatorId, keys: &KeyFolder, packet: &Packet) {
        for message in &packet.messages {
            let Message::BatchSignatures(signatures) = message else {
                continue;
            };
            for (hash, _) in signatures.iter() {
                self.0.entry(*hash).or_default().entry(id).or_insert(Held {
                    batches_before: keys.held_before(),
                    last_recipe: keys.last_recipe,
                });
            }
        }
    }

    /// The batches before `rescued_at` were anchored when the rest began, so nobody needs to hold them.
    pub fn check(&self, chain: &[Arc<FinalBatch>], rescued_at: Epoch, log: &mut RunLog) {
        let mut follows_a_gap = false;
        for header in chain.iter().map(|it| it.header()) {
            let (epoch, is_gap) = (header.epoch, header.is_gap());
            let settles = epoch > rescued_at && !(is_gap && follows_a_gap);
            for (id, held) in self.0.get(&header.hash()).into_iter().flatten() {
                let signs = format_args!("v{id} signs the batch of epoch {epoch}");
                if settles && held.batches_before < epoch {
                    let evidence = format_args!("{signs}, and does not hold the one before");
                    log.fail(Rule::SyncFirst, evidence);
                }
                if !is_gap && held.last_recipe < Some(epoch) {
                    let evidence = format_args!("{signs}, and does not hold its recipe");
                    log.fail(Rule::SyncFirst, evidence);
                }
            }
            follows_a_gap = is_gap;
        }
    }
}
