//! Fetches from peers the old batches that the archive cannot give back.
//!
//! The protocol never hears of this. It needs only the last few batches, and a validator that sat
//! out for rot in older ones could stop the mesh: rot builds up unseen on many disks, and one
//! client reading history finds it on all of them at once.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::{Channel, Envelope, Message, Packet};
use tidemark_store::Error;
use tidemark_types::{Epoch, FinalBatch, ValidatorId};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::Handle;
use crate::outbox::Outbox;

/// How long one peer has to answer. It doubles whenever none has, since the batch may be huge.
const PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_PATIENCE: Duration = Duration::from_secs(80);
/// Between questions, which keeps them within what a peer allows us.
const PAUSE: Duration = Duration::from_millis(250);

/// Consecutive batches in their compact form, unchecked.
type Answer = Vec<Vec<u8>>;

#[derive(Default)]
pub struct Mender {
    awaited: Mutex<Option<(ValidatorId, oneshot::Sender<Answer>)>>,
}

impl Mender {
    /// Takes a copy of the answer that it is waiting for, if this packet has it.
    pub fn overhear(&self, from: ValidatorId, packet: &Packet) {
        for message in &packet.messages {
            if let Message::Batches(batches) = message
                && let Some((_, answer)) = self.awaited.lock().take_if(|(peer, _)| *peer == from)
            {
                let _ = answer.send(batches.clone());
            }
        }
    }

    /// Tries each peer for each hole, until the disk fails. A hole that none could fill waits to be
    /// found again.
    pub async fn run(self: Arc<Self>, me: ValidatorId, handle: Handle, outbox: Outbox) -> Error {
        let mut peers: Vec<_> = handle.genesis().committee().members().collect();
        peers.rotate_left(me.index());
        peers.remove(0);
        let mut patience = PATIENCE;
        loop {
            let hole = handle.history.next_hole().await;
            handle.report.metrics.archive_holes.inc();
            let mut mended = false;
            for _ in 0..peers.len() {
                sleep(PAUSE).await;
                let answer = timeout(patience, self.ask(&outbox, peers[0], hole)).await;
                let (answer, handle) = (answer.unwrap_or_default(), handle.clone());
                mended = match spawn_blocking(move || mend(&handle, hole, answer)).await {
                    Ok(Err(error)) => return error,
                    outcome => matches!(outcome, Ok(Ok(true))),
                };
                if mended {
                    break;
                }
                peers.rotate_left(1);
            }
            patience = if mended { PATIENCE } else { LONGEST_PATIENCE.min(2 * patience) };
            handle.history.close_hole(hole);
        }
    }

    async fn ask(&self, outbox: &Outbox, peer: ValidatorId, from: Epoch) -> Answer {
        let (answer, answered) = oneshot::channel();
        *self.awaited.lock() = Some((peer, answer));
        let packet = Packet { position: None, messages: vec![Message::AskBatches(from)] };
        outbox.send_one(Envelope { to: peer, channel: Channel::Control, packet }).await;
        answered.await.unwrap_or_default()
    }
}

/// Patches the hole and any that follow it without a break, and says whether the first now reads.
fn mend(handle: &Handle, hole: Epoch, answer: Answer) -> Result<bool, Error> {
    let history = &handle.history;
    for (epoch, bytes) in (hole.0..history.next().0).map(Epoch).zip(answer) {
        let genuine = |batch: FinalBatch| batch.epoch() == epoch && !batch.is_hollow();
        if history.bytes(epoch).is_some()
            || !FinalBatch::from_untrusted(handle.genesis(), &bytes).is_ok_and(genuine)
        {
            break;
        }
        history.patch(epoch, &bytes)?;
        info!(%epoch, "replaced a damaged batch with a peer's copy");
    }
    Ok(history.bytes(hole).is_some())
}
