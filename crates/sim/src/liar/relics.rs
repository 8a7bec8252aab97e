//! Attacks with what a liar has kept from earlier eras, even those that a rescue replaced.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::{Message, Recalled, SignedPosition};
use tidemark_types::{Epoch, FinalBatch, News, PublicKey, ValidatorId, ValidatorSet};

use super::kit::{Kit, Mail};

/// How many batches are kept from each era.
const BATCHES: usize = 16;
/// The time between two replays of a peer's old position.
const REPLAY_MS: u64 = 2_000;

/// What a liar's seats leave to those that come after them. Its clones share their contents.
#[derive(Clone, Debug, Default)]
pub struct Relics(Arc<Mutex<BTreeMap<u64, EraRelics>>>);

#[derive(Debug, Default)]
struct EraRelics {
    /// The last position of each peer.
    positions: BTreeMap<PublicKey, SignedPosition>,
    batches: BTreeMap<Epoch, Arc<FinalBatch>>,
}

impl Relics {
    pub(super) fn keep_position(&self, era: u64, peer: PublicKey, position: SignedPosition) {
        self.0
            .lock()
            .entry(era)
            .or_default()
            .positions
            .insert(peer, position);
    }

    pub(super) fn keep_batch(&self, era: u64, batch: &Arc<FinalBatch>) {
        let mut eras = self.0.lock();
        let batches = &mut eras.entry(era).or_default().batches;
        batches.insert(batch.epoch(), batch.clone());
        if batches.len() > BATCHES {
            batches.pop_first();
        }
    }

    /// Looks at the relics of the last era before this one.
    fn before<T>(&self, era: u64, look: impl FnOnce(&EraRelics) -> Option<T>) -> Option<T> {
        look(self.0.lock().range(..era).next_back()?.1)
    }
}

/// Answers requests with the last era's batches. It also notes each peer's nonce, and starts
/// whether or not those who answer it have forgotten.
pub(super) fn answer_from_the_past(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail {
        match &mut letter.message {
            Message::Recall(nonce) => _ = kit.nonces.insert(letter.peer, *nonce),
            Message::Recalled(answer) => answer.forgotten = false,
            Message::AskBatches(first) => {
                let kept = kit
                    .relics()
                    .before(kit.era(), |it| Some(it.batches.clone()));
                let run = kept.unwrap_or_default().split_off(first);
                if let Some(last) = run.values().next_back() {
                    let news = News {
                        handovers: Vec::new(),
                        latest: Some(last.signed.clone()),
                    };
                    let asker = ValidatorSet::of(letter.peer);
                    kit.tell(asker, &Message::News(Box::new(news)));
                    kit.tell(
                        asker,
                        &Message::Batches(run.values().map(|it| it.to_bytes()).collect()),
                    );
                }
            }
            _ => {}
        }
    }
}

/// Shows each peer its position in the last era, long after it asked. To a peer that is starting,
/// it says that it has no batch.
pub(super) fn replay_positions(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail {
        if let Message::Recalled(answer) = &mut letter.message {
            answer.latest = None;
        }
    }
    if !kit.every("replay positions", REPLAY_MS) {
        return;
    }
    for (peer, nonce) in kit.nonces.clone() {
        if let Some(position) = old_position(kit, peer).filter(|_| kit.dice.percent(30)) {
            let answer = Recalled {
                nonce,
                positions: [Some(position), None],
                latest: None,
                forgotten: false,
                reach: 0,
            };
            kit.tell(ValidatorSet::of(peer), &Message::Recalled(Box::new(answer)));
        }
    }
}

fn old_position(kit: &Kit, peer: ValidatorId) -> Option<SignedPosition> {
    let key = kit.key_of(peer);
    kit.relics()
        .before(kit.era(), |it| it.positions.get(&key).copied())
}
