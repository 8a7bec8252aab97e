//! Between the protocol's packets and the links' bytes, in both directions.
//!
//! Each message crosses by itself. A link's bounds thus count messages, and nobody
//! can pack a million small ones into what costs the credit of one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::{Envelope, Message, OldBatch, Packet, Serve};
use tidemark_types::Genesis;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::spawn_blocking;

use crate::history::History;
use crate::inbox::Peer;
use crate::peers::{Arrival, Deliver, Switchboard};
use crate::{Config, Handle};

/// How many steps the driver may run ahead of the network's thread.
const STEPS: usize = 64;

/// Holds the network's thread for a moment whenever it has run out of work, unless the driver has
/// something to send. Packets come in bursts, and waking for each costs more than reading it does.
pub fn nap() {
    thread::park_timeout(Duration::from_millis(1));
}

/// Keeps links to the committee of each era in which there is a seat, and to no other.
async fn link_seats(
    switchboard: Arc<Switchboard>,
    mut seats: watch::Receiver<Vec<u64>>,
    handle: Handle,
    config: Config,
) {
    while seats.changed().await.is_ok() {
        let (eras, known) = (seats.borrow_and_update().clone(), handle.history.genesis());
        switchboard.keep_only(&eras);
        for era in eras
            .into_iter()
            .filter(|era| switchboard.peers(*era).is_none())
        {
            let genesis = known.in_era(&known.eras()[era as usize]);
            let key = handle.status().key.expect("only a validator has seats");
            let addresses = config.addresses(genesis.council(), &key);
            let deliver = deliver_to(handle.clone(), genesis.clone());
            switchboard.connect(&genesis, &addresses, &deliver, &handle.report.metrics);
        }
    }
}

/// Decodes what the links of one era deliver, and leaves it for the driver.
fn deliver_to(handle: Handle, genesis: Genesis) -> Deliver {
    let era = genesis.era().number();
    Arc::new(move |arrival| match arrival {
        Arrival::Connected(peer) => handle.inbox.connected((era, peer)),
        Arrival::Packet { from, .. } if handle.inbox.is_muted((era, from)) => {}
        Arrival::Packet {
            from,
            position,
            bytes,
            credit,
        } => match Message::decode(&genesis, bytes) {
            Ok(message) => {
                let packet = Packet {
                    position,
                    messages: vec![message],
                };
                handle
                    .report
                    .metrics
                    .submission_deliveries
                    .inc_by(packet.deliveries() as u64);
                handle.inbox.packet((era, from), packet, credit);
            }
            Err(_) => handle.inbox.malformed((era, from)),
        },
    })
}

/// The driver's way to its peers.
#[derive(Clone)]
pub struct Outbox {
    steps: mpsc::Sender<Vec<Envelope>>,
    /// The thread to rouse from its [`nap`].
    network: Thread,
    serves: Arc<BatchRequests>,
    mender: mpsc::Sender<Vec<OldBatch>>,
    seats: watch::Sender<Vec<u64>>,
}

/// Each peer's last two requests for batches: it may be catching up and filling a gap at once.
#[derive(Default)]
struct BatchRequests {
    waiting: Mutex<BTreeMap<Peer, [Option<Serve>; 2]>>,
    asked: Notify,
}

impl Outbox {
    /// Starts the tasks that empty it, on the current runtime, which has only this thread.
    pub fn start(
        peers: Arc<Switchboard>,
        handle: &Handle,
        config: &Config,
        mender: mpsc::Sender<Vec<OldBatch>>,
    ) -> Self {
        let (history, serves) = (handle.history.clone(), Arc::<BatchRequests>::default());
        let (seats, seated) = watch::channel(Vec::new());
        tokio::spawn(link_seats(
            peers.clone(),
            seated,
            handle.clone(),
            config.clone(),
        ));
        let (steps, mut released) = mpsc::channel::<Vec<Envelope>>(STEPS);
        tokio::spawn(serve_in_turn(serves.clone(), peers.clone(), history));
        tokio::spawn(async move {
            while let Some(envelopes) = released.recv().await {
                envelopes.iter().for_each(|envelope| post(&peers, envelope));
            }
        });
        Self {
            steps,
            network: thread::current(),
            serves,
            mender,
            seats,
        }
    }

    /// Says in which eras there are seats now. The disk must know of each.
    pub fn seated_in(&self, eras: Vec<u64>) {
        self.seats
            .send_if_modified(|before| std::mem::replace(before, eras) != *before);
    }

    /// Hands over a whole step at once, so that the network's thread is woken only once.
    pub fn send(&self, envelopes: Vec<Envelope>) {
        if !envelopes.is_empty() {
            // This fails only while the validator stops.
            let _ = self.steps.blocking_send(envelopes);
            self.network.unpark();
        }
    }

    /// Hands peers' copies of old batches to the mender. It asks again for any that it has no room for.
    pub fn mend(&self, runs: Vec<Vec<OldBatch>>) {
        runs.into_iter()
            .for_each(|run| _ = self.mender.try_send(run));
    }

    pub fn serve(&self, serve: Serve) {
        let mut waiting = self.serves.waiting.lock();
        let [earlier, latest] = waiting.entry((serve.era, serve.to)).or_default();
        *earlier = latest.replace(serve);
        self.serves.asked.notify_one();
    }
}

fn post(
    switchboard: &Switchboard,
    Envelope {
        era,
        to,
        channel,
        packet,
    }: &Envelope,
) {
    let Some(peers) = switchboard.peers(*era) else {
        return;
    };
    for message in &packet.messages {
        if matches!(message, Message::AskBatches(_)) {
            peers.expect_batches(*to);
        }
        peers.send(*to, *channel, packet.position, message.clone());
    }
}

/// Answers one peer at a time, round and round, and only those that have read the last answers.
async fn serve_in_turn(serves: Arc<BatchRequests>, peers: Arc<Switchboard>, history: Arc<History>) {
    loop {
        serves.asked.notified().await;
        let round = std::mem::take(&mut *serves.waiting.lock());
        let has_room = |it: &Serve| {
            peers
                .peers(it.era)
                .is_some_and(|era| era.has_room_for_batches(it.to))
        };
        for serve in round.into_values().flatten().flatten().filter(has_room) {
            let (peers, history) = (peers.clone(), history.clone());
            let answer = move || post(&peers, &serve.answer(|epoch| history.bytes(epoch)));
            let _ = spawn_blocking(answer).await;
        }
    }
}
