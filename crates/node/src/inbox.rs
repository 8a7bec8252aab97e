//! The driver's inbox. All other threads leave their work for the driver here, and the driver takes
//! it at the start of each turn.
//!
//! Nothing here grows without bound. A peer's packets hold its flow-control credit until they are
//! handled, clients are refused beyond a limit, and the protocol limits how many jobs it starts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidemark_api::Deposit;
use tidemark_protocol::{Done, Doze, Machine, Message, Packet, Seats, ShellInput};
use tidemark_types::{
    News, Receipt, Refusal, SignedAmendment, Submission, ValidatorId, ValidatorSet,
};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::timers::{CALL_DELAY, PACKET_DELAY};

/// The most submissions that may wait for the driver.
const MAX_QUEUED: usize = 65_536;
/// The most submissions that the driver takes in one turn, so that clients cannot keep it from its
/// peers for long.
const MAX_IN_TURN: usize = 8192;
const MAX_AMENDMENTS: usize = 4;
/// The most requests to redeem votes that may wait for the driver.
const MAX_REDEMPTIONS: usize = 4;
const MAX_NEWS: usize = 256;
const MAX_QUESTIONS: usize = 1024;

/// Identifies a peer by an era, and its number in that era's committee.
pub type Peer = (u64, ValidatorId);

/// A client's submissions, and where their answers go.
pub struct Call {
    pub submissions: Vec<Submission>,
    pub sole: bool,
    pub crowd: ValidatorSet,
    pub wait_ms: Option<u64>,
    pub keeps_first: bool,
    /// It is repaid as the submissions prove genuine and new.
    pub deposit: Option<Deposit>,
    pub answer: oneshot::Sender<Vec<Result<Receipt, Refusal>>>,
}

/// A function that reads something from the state machine. The driver runs it just after a step.
pub type Question = Box<dyn FnOnce(&Seats<Box<dyn Machine>>) -> QuestionCallback + Send>;

/// A function that gives the asker what was read. It is called once that step is on disk.
pub type QuestionCallback = Box<dyn FnOnce() + Send>;

/// What has come since the driver last looked.
#[derive(Default)]
pub struct Arrivals {
    pub connected: BTreeSet<Peer>,
    /// The peers that sent something that could not be decoded.
    pub malformed: BTreeSet<Peer>,
    /// The packets that were left while the driver dozed, each with the time at which it came. They came
    /// before all else.
    pub left: Vec<(Instant, Peer, Packet, OwnedSemaphorePermit)>,
    pub packets: Vec<(Peer, Packet, OwnedSemaphorePermit)>,
    /// The results of jobs, each with the era of the seat that started it.
    pub done: Vec<(u64, Done)>,
    pub news: Vec<ShellInput>,
    pub amendments: Vec<Arc<SignedAmendment>>,
    pub calls: Vec<Call>,
    /// When the first of those came.
    pub called_at: Option<Instant>,
    pub questions: Vec<Question>,
}

#[derive(Default)]
pub struct Inbox {
    state: Mutex<InboxState>,
    filled: Condvar,
}

#[derive(Default)]
struct InboxState {
    turn: Arrivals,
    calls: VecDeque<(Instant, Call)>,
    queued: usize,
    /// While the driver is asleep, the time at which it will wake by itself.
    deadline: Option<Instant>,
    /// What the driver was waiting for when it last fell asleep.
    doze: Option<Doze>,
    /// The peers whose packets the protocol is ignoring.
    muted: BTreeMap<u64, ValidatorSet>,
    pending: bool,
    closed: bool,
}

impl Inbox {
    pub fn connected(&self, peer: Peer) {
        self.put(|state| state.turn.connected.insert(peer));
    }

    pub fn packet(&self, from: Peer, packet: Packet, credit: OwnedSemaphorePermit) {
        let mut state = self.state.lock();
        if let Some(now) = state.leaves(from, &packet) {
            state.turn.left.push((now, from, packet, credit));
        } else if !state.closed {
            let can_wait =
                packet.messages.iter().all(is_routine) && state.wakes_within(PACKET_DELAY);
            state.turn.packets.push((from, packet, credit));
            if !can_wait {
                self.wake(state);
            }
        }
    }

    /// How long the sockets may go unread, if the driver dozes.
    pub fn nap(&self) -> Option<Duration> {
        let state = self.state.lock();
        (state.doze.as_ref()).map(|it| Duration::from_millis(it.nap_ms))
    }

    pub fn malformed(&self, peer: Peer) {
        self.put(|state| state.turn.malformed.insert(peer));
    }

    pub fn mute(&self, muted: BTreeMap<u64, ValidatorSet>) {
        self.state.lock().muted.extend(muted);
    }

    /// Whether a peer's packets would be ignored, and so are not worth decoding.
    pub fn is_muted(&self, (era, peer): Peer) -> bool {
        self.state
            .lock()
            .muted
            .get(&era)
            .is_some_and(|muted| muted.contains(peer))
    }

    pub fn done(&self, era: u64, done: Done) {
        self.put(|state| state.turn.done.push((era, done)));
    }

    /// Queues what the shell has found out. This needs no limit, since the protocol asked for it.
    pub fn news(&self, news: ShellInput) {
        self.put(|state| state.turn.news.push(news));
    }

    /// Replaces any listings that the driver has yet to take.
    pub fn listings(&self, listings: Arc<tidemark_protocol::Listings>) {
        self.put(|state| {
            (state.turn.news).retain(|it| !matches!(it, ShellInput::Listings(_)));
            state.turn.news.push(ShellInput::Listings(listings));
        });
    }

    /// Adds a verified request, unless several are waiting. Its sender will post it again.
    pub fn redeem(&self, request: tidemark_types::api::RedeemRequest) {
        self.put(|state| {
            let is_request = |it: &&ShellInput| matches!(it, ShellInput::Redeem(_));
            if state.turn.news.iter().filter(is_request).count() < MAX_REDEMPTIONS {
                state.turn.news.push(ShellInput::Redeem(request));
            }
        });
    }

    /// Queues the news of a caller, or drops it if the driver is far behind.
    pub fn introduction(&self, news: News) {
        if self.state.lock().turn.news.len() < MAX_NEWS {
            self.news(ShellInput::News(None, news));
        }
    }

    /// Queues a call, or drops it if too many wait.
    pub fn call(&self, call: Call) {
        let mut state = self.state.lock();
        if !state.closed && state.queued + call.weight() <= MAX_QUEUED {
            state.queued += call.weight();
            state.calls.push_back((Instant::now(), call));
            // The submissions would only wait for the next parcel, so there is no need to wake a
            // driver that will soon wake anyway.
            if !state.wakes_within(CALL_DELAY) {
                self.wake(state);
            }
        } else if let Some(deposit) = call.deposit {
            deposit.refund();
        }
    }

    /// Whether the driver is stopping.
    pub fn is_closed(&self) -> bool {
        self.state.lock().closed
    }

    /// Queues an amendment, or drops it if too many wait.
    pub fn amendment(&self, signed: Arc<SignedAmendment>) {
        self.put(|state| {
            if state.turn.amendments.len() < MAX_AMENDMENTS {
                state.turn.amendments.push(signed);
            }
        });
    }

    /// Queues a question, or drops it if too many wait.
    pub fn ask(&self, question: Question) {
        self.put(|state| {
            if state.turn.questions.len() < MAX_QUESTIONS {
                state.turn.questions.push(question);
            }
        });
    }

    /// Closes the inbox, which stops the driver. Whatever is waiting, or comes later, is dropped.
    pub fn close(&self) {
        self.put(|state| {
            *state = InboxState {
                closed: true,
                ..InboxState::default()
            }
        });
    }

    /// Waits until something has come or `deadline` has passed, and takes the work for one turn.
    /// Returns `None` once the inbox is closed.
    pub fn take(&self, deadline: Instant, doze: Option<Doze>) -> Option<Arrivals> {
        let mut state = self.state.lock();
        (state.deadline, state.doze) = (Some(deadline), doze);
        self.filled
            .wait_while_until(&mut state, |state| !state.pending, deadline);
        state.deadline = None;
        let mut turn = std::mem::take(&mut state.turn);
        let rest = state.queued.saturating_sub(MAX_IN_TURN);
        while state.queued > rest
            && let Some((at, call)) = state.calls.pop_front()
        {
            turn.called_at.get_or_insert(at);
            state.queued -= call.weight();
            turn.calls.push(call);
        }
        state.pending = state.closed || state.queued > 0;
        (!state.closed).then_some(turn)
    }

    fn put<T>(&self, change: impl FnOnce(&mut InboxState) -> T) {
        let mut state = self.state.lock();
        if !state.closed {
            change(&mut state);
            self.wake(state);
        }
    }

    fn wake(&self, mut state: MutexGuard<InboxState>) {
        state.pending = true;
        drop(state);
        self.filled.notify_one();
    }
}

impl InboxState {
    /// The time now, if the driver is asleep and this packet can be left until it wakes.
    fn leaves(&mut self, from: Peer, packet: &Packet) -> Option<Instant> {
        // A packet must not overtake another, nor the news of its connection.
        let is_first = !self.pending && self.turn.packets.is_empty();
        let (deadline, doze) = (self.deadline.filter(|_| is_first)?, self.doze.as_mut()?);
        let now = Instant::now();
        let asleep_ms = deadline.saturating_duration_since(now).as_millis() as u64;
        doze.leaves(from, packet, asleep_ms).then_some(now)
    }

    /// Whether the driver is asleep, and will wake by itself within `delay`.
    fn wakes_within(&self, delay: Duration) -> bool {
        self.deadline
            .is_some_and(|deadline| deadline <= Instant::now() + delay)
    }
}

/// Whether this is one of the ordinary parcels and acks that every peer sends every few tens of
/// milliseconds. They are checked in batches anyway, and no agreement is waiting for them, so they
/// can wait a moment.
fn is_routine(message: &Message) -> bool {
    match message {
        Message::Parcel(parcel, _) => !parcel.header().closes,
        Message::Ack(..) => true,
        _ => false,
    }
}

impl Call {
    fn weight(&self) -> usize {
        self.submissions.len().max(1)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Ack, Claim, Epoch, Hash, Height, ProjectId, Signature, SubmitterId};
    use tokio::sync::Semaphore;
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    /// Queues a call of 256 submissions, and returns whether it was let in.
    fn admits(inbox: &Inbox) -> bool {
        let (project, submitter) = (ProjectId(0), SubmitterId(0));
        let claim = Claim {
            project,
            epoch: Epoch(0),
            submitter,
            hash: Hash([0; 32]),
        };
        let submissions = vec![
            Submission {
                claim,
                signature: Signature([0; 64])
            };
            256
        ];
        let (answer, mut answers) = oneshot::channel();
        inbox.call(Call {
            submissions,
            sole: true,
            crowd: ValidatorSet::EMPTY,
            wait_ms: None,
            keeps_first: false,
            deposit: None,
            answer,
        });
        matches!(answers.try_recv(), Err(TryRecvError::Empty))
    }

    #[test]
    fn a_flood_of_calls_is_shed_and_drains_a_turn_at_a_time_without_holding_up_peers() {
        let inbox = Inbox::default();
        assert_eq!(
            (0..1000).filter(|_| admits(&inbox)).count(),
            MAX_QUEUED / 256
        );
        inbox.connected((0, ValidatorId(1)));

        let never = Instant::now() + Duration::from_secs(3600);
        let turn = inbox.take(never, None).unwrap();
        assert!(turn.connected.contains(&(0, ValidatorId(1))));
        assert_eq!(turn.calls.len(), MAX_IN_TURN / 256);
        assert_eq!(
            inbox.take(never, None).unwrap().calls.len(),
            MAX_IN_TURN / 256
        );
        assert!(admits(&inbox));
    }

    #[test]
    fn an_ack_is_left_for_a_turn_that_is_about_to_come_and_anything_else_wakes_the_driver() {
        let wakes = |message, sleep| {
            let inbox = Inbox::default();
            inbox.state.lock().deadline = Some(Instant::now() + sleep);
            let credit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
            inbox.packet(
                (0, ValidatorId(1)),
                Packet {
                    position: None,
                    messages: vec![message],
                },
                credit,
            );
            let woken = inbox.state.lock().pending;
            assert_eq!(inbox.take(Instant::now(), None).unwrap().packets.len(), 1);
            woken
        };
        let ack = Ack {
            valid: true,
            signature: Signature([0; 64]),
        };
        let ack = Message::Ack(Epoch(0), Height(0), ack);
        assert!(!wakes(ack.clone(), PACKET_DELAY));
        assert!(wakes(ack, Duration::from_secs(3600)));
        assert!(wakes(Message::AskAck(Epoch(0), Height(0)), PACKET_DELAY));
    }

    #[test]
    fn closing_ends_the_turns_and_leaves_no_client_waiting() {
        let inbox = Inbox::default();
        inbox.close();
        let never = Instant::now() + Duration::from_secs(3600);
        assert!(!admits(&inbox) && inbox.take(never, None).is_none());
    }
}
