//! Between the protocol's packets and the links' bytes, in both directions.
//!
//! Each message crosses by itself. A link's bounds thus count messages, and nobody
//! can pack a million small ones into what costs the credit of one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::{Envelope, Message, Packet, Serve};
use tidemark_types::ValidatorId;
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_blocking;

use crate::Handle;
use crate::history::History;
use crate::mender::Copies;
use crate::peers::{Arrival, Deliver, Peers};

/// How many steps the driver may run ahead of the network's thread.
const STEPS: usize = 64;

/// Holds the network's thread for a moment whenever it has run out of work, unless the driver has
/// something to send. Packets come in bursts, and waking for each costs more than reading it does.
pub fn nap() {
    thread::park_timeout(Duration::from_millis(1));
}

/// Decodes what the links deliver, and leaves it for the driver.
pub fn deliver_to(handle: Handle) -> Deliver {
    Arc::new(move |arrival| match arrival {
        Arrival::Connected(peer) => handle.inbox.connected(peer),
        Arrival::Packet { from, .. } if handle.inbox.is_muted(from) => {}
        Arrival::Packet { from, position, bytes, credit } => {
            match Message::decode(handle.genesis(), bytes) {
                Ok(message) => {
                    let packet = Packet { position, messages: vec![message] };
                    handle.report.metrics.submission_deliveries.inc_by(packet.deliveries() as u64);
                    handle.inbox.packet(from, packet, credit);
                }
                Err(_) => handle.inbox.malformed(from),
            }
        }
    })
}

/// The driver's way to its peers.
#[derive(Clone)]
pub struct Outbox {
    steps: mpsc::Sender<Vec<Envelope>>,
    /// The thread to rouse from its [`nap`].
    network: Thread,
    serves: Arc<Serves>,
    mender: mpsc::Sender<Copies>,
}

/// Each peer's latest request for batches.
#[derive(Default)]
struct Serves {
    waiting: Mutex<BTreeMap<ValidatorId, Serve>>,
    asked: Notify,
}

impl Outbox {
    /// Starts the tasks that empty it, on the current runtime, which has only this thread.
    pub fn start(peers: Peers, history: Arc<History>, mender: mpsc::Sender<Copies>) -> Self {
        let (peers, serves) = (Arc::new(peers), Arc::<Serves>::default());
        let (steps, mut released) = mpsc::channel::<Vec<Envelope>>(STEPS);
        tokio::spawn(serve_in_turn(serves.clone(), peers.clone(), history));
        tokio::spawn(async move {
            while let Some(envelopes) = released.recv().await {
                envelopes.iter().for_each(|envelope| post(&peers, envelope));
            }
        });
        Self { steps, network: thread::current(), serves, mender }
    }

    /// Hands over a whole step at once, so that the network's thread is woken only once.
    pub fn send(&self, envelopes: Vec<Envelope>) {
        if !envelopes.is_empty() {
            // This fails only while the validator stops.
            let _ = self.steps.blocking_send(envelopes);
            self.network.unpark();
        }
    }

    /// Hands peers' copies of old batches to the mender, which asks for one lot at a time.
    pub fn mend(&self, copies: Copies) {
        if !copies.is_empty() {
            let _ = self.mender.try_send(copies);
        }
    }

    pub fn serve(&self, serve: Serve) {
        self.serves.waiting.lock().insert(serve.to, serve);
        self.serves.asked.notify_one();
    }
}

fn post(peers: &Peers, Envelope { to, channel, packet }: &Envelope) {
    for message in &packet.messages {
        if matches!(message, Message::AskBatches(_)) {
            peers.expect_batches(*to);
        }
        peers.send(*to, *channel, packet.position, message.clone());
    }
}

/// Answers one peer at a time, round and round, and only those that have read the last answers.
async fn serve_in_turn(serves: Arc<Serves>, peers: Arc<Peers>, history: Arc<History>) {
    loop {
        serves.asked.notified().await;
        let round = std::mem::take(&mut *serves.waiting.lock());
        for serve in round.into_values().filter(|serve| peers.has_room_for_batches(serve.to)) {
            let (peers, history) = (peers.clone(), history.clone());
            let answer = move || post(&peers, &serve.answer(|epoch| history.bytes(epoch)));
            let _ = spawn_blocking(answer).await;
        }
    }
}
