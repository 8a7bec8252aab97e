//! One validator on a simulated processor. Its work is really done, and timed. But when a job's
//! result comes back depends only on fixed prices, so the same arrivals give the same run.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::mem::take;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};
use tidemark_protocol::{
    Channel, Disk, Envelope, HistorySetup, Input, MakeSeat, Now, Packet, ProcessSetup, Record,
    Reply, Request, Seats, Ticket, Tuning, VERSION, Validator, Writes,
};
use tidemark_types::meter::Operation;
use tidemark_types::{FinalBatch, RefusalCode, Submission, ValidatorId, ValidatorSet};

use crate::load::Network;
use crate::processor::{Processor, Thread, WORKERS};

const RETRY_MS: u64 = 400;
/// The prices, in nanoseconds. The first five are for all that a submission costs but its signature:
/// to receive it, to send it, and for the driver to store a peer's or to serve a client's.
const FROM_PEER_NS: u64 = 1_000;
const FROM_CLIENT_NS: u64 = 8_000;
const TO_PEER_NS: u64 = 1_000;
const STORING_NS: u64 = 400;
const SERVING_NS: u64 = 6_000;
const PRICES: [(Operation, u64); 4] = [
    (Operation::CheckInBatch, 5_200),
    (Operation::CheckAlone, 21_000),
    (Operation::StartBatch, 60_000),
    (Operation::Sign, 8_000),
];

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Arrival {
    Packet(ValidatorId, Packet),
    Request(Vec<Submission>),
}

/// What the simulated processor has finished with.
enum Ready {
    Input(Input),
    Sent(Vec<(u64, Submission)>),
}

pub struct Host {
    seats: Seats<Validator>,
    processor: Processor<Ready>,
    /// What waits for the driver to finish its step.
    inbox: Vec<Ready>,
    /// Each open request's submissions, with the time at which each was first sent.
    asked: BTreeMap<Ticket, Vec<(u64, Submission)>>,
    /// The same for those that were refused, by the time at which they are sent again.
    refused: BTreeMap<u64, Vec<(u64, Submission)>>,
    pub archive: LastBatch,
    /// How long each receipt took.
    pub waits_ms: Vec<u64>,
    /// The real processor time of each kind of work.
    pub spent_ns: BTreeMap<String, u64>,
    /// How many signatures it checked in batches and alone, how many batches, and how many it made.
    pub counts: [u64; PRICES.len()],
}

pub struct LastBatch(pub Option<Arc<FinalBatch>>);

impl Disk for LastBatch {
    type Error = Infallible;

    fn sync(&mut self, writes: &Writes) -> Result<(), Infallible> {
        self.0 = writes.batches.last().cloned().or(self.0.take());
        Ok(())
    }
}

fn is_bulk(packet: &Packet) -> bool {
    (packet.messages.first()).is_some_and(|it| it.channel() == Channel::Bulk)
}

fn process_ns() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    (time.tv_sec * 1_000_000_000 + time.tv_nsec) as u64
}

impl Host {
    pub fn start(network: &Network, id: ValidatorId, slowness: u64) -> Self {
        let setup = ProcessSetup {
            genesis: network.genesis.clone(),
            key: Some(network.keys[id.index()].clone()),
            shares: vec![network.shares[id.index()].clone()],
            ended_before: 0,
            history: HistorySetup::default(),
            version: VERSION,
            nonce: id.0.into(),
            workers: WORKERS,
            tuning: Tuning::default(),
        };
        let make: MakeSeat<Validator> = Box::new(Validator::new);
        Self {
            seats: Seats::new(setup, Vec::new(), vec![Record::first_start()], make),
            // The slowest machine takes 1.6 times as long as the quickest.
            processor: Processor::new(slowness * (100 + u64::from(id.0 % 5) * 15) / 100),
            inbox: Vec::new(),
            asked: BTreeMap::new(),
            refused: BTreeMap::new(),
            archive: LastBatch(None),
            waits_ms: Vec::new(),
            spent_ns: BTreeMap::new(),
            counts: [0; PRICES.len()],
        }
    }

    /// Takes in what has arrived, and takes a step if the driver is free.
    pub fn tick(&mut self, now_ms: u64, arrivals: Vec<Arrival>) -> Vec<Envelope> {
        let now = Now {
            unix_ms: now_ms,
            steady_ms: now_ms,
        };
        let mut ready = take(&mut self.inbox);
        ready.extend(self.refused.remove(&now_ms).map(Ready::Sent));
        ready.extend(self.processor.tick());
        for arrival in arrivals {
            match arrival {
                Arrival::Packet(from, packet) if is_bulk(&packet) => {
                    let price_ns = packet.deliveries() as u64 * FROM_PEER_NS;
                    let input = Ready::Input(Input::Packet(from, packet));
                    self.processor.start(Thread::Links, price_ns, Some(input));
                }
                Arrival::Packet(from, it) => ready.push(Ready::Input(Input::Packet(from, it))),
                Arrival::Request(submissions) => {
                    let price_ns = submissions.len() as u64 * FROM_CLIENT_NS;
                    let sent = Ready::Sent(submissions.iter().map(|it| (now_ms, *it)).collect());
                    self.processor.start(Thread::Api, price_ns, Some(sent));
                }
            }
        }
        if !self.processor.is_idle(Thread::Driver) {
            self.inbox = ready;
            return Vec::new();
        }
        let (price_ns, steps) = self.time("steps".into(), |host| {
            host.take_in(now, ready);
            host.seats.step(now)
        });
        self.processor.start(Thread::Driver, price_ns, None);
        let mut packets = Vec::new();
        for (_, step) in steps {
            for job in step.jobs {
                let name = format!("{job:?}");
                let words = name.split(' ').filter(|it| it.parse::<u64>().is_err());
                let (price_ns, done) = self.time(Vec::from_iter(words).join(" "), |_| job.run());
                let done = Some(Ready::Input(Input::Done(done)));
                self.processor.start(Thread::AnyWorker, price_ns, done);
            }
            let Ok(output) = step.unsynced.sync(&mut self.archive);
            for reply in output.replies {
                self.hear(now_ms, &reply);
            }
            let sent = output
                .packets
                .iter()
                .map(|it| it.packet.deliveries() as u64);
            let price_ns = sent.sum::<u64>() * TO_PEER_NS;
            self.processor.start(Thread::Sending, price_ns, None);
            packets.extend(output.packets);
        }
        packets
    }

    fn take_in(&mut self, now: Now, ready: Vec<Ready>) {
        let mut asked = Vec::new();
        for ready in ready {
            match ready {
                Ready::Input(input) => {
                    if let Input::Packet(_, packet) = &input {
                        let price_ns = packet.deliveries() as u64 * STORING_NS;
                        self.processor.start(Thread::Driver, price_ns, None);
                    }
                    self.seats.handle(now, 0, input);
                }
                Ready::Sent(sent) => asked.extend(sent),
            }
        }
        if !asked.is_empty() {
            let request = Request {
                ticket: Ticket(now.steady_ms),
                submissions: asked.iter().map(|it| it.1).collect(),
                sole: true,
                crowd: ValidatorSet::EMPTY,
                wait_ms: Some(10_000),
                keeps_first: false,
            };
            self.asked.insert(request.ticket, asked);
            self.seats.submit(now, request);
        }
    }

    fn hear(&mut self, now_ms: u64, reply: &Reply) {
        let asked = self.asked.remove(&reply.ticket).unwrap();
        let price_ns = reply.answers.iter().flatten().count() as u64 * SERVING_NS;
        self.processor.start(Thread::Driver, price_ns, None);
        for (sent, answer) in asked.into_iter().zip(&reply.answers) {
            match answer {
                Ok(_) => self.waits_ms.push(now_ms - sent.0),
                Err(refusal) if refusal.code == RefusalCode::BadSignature => {}
                Err(_) => self
                    .refused
                    .entry(now_ms + RETRY_MS)
                    .or_default()
                    .push(sent),
            }
        }
    }

    /// Does and times some work. Returns the price of its signatures, and its result.
    fn time<T>(&mut self, name: String, work: impl FnOnce(&mut Self) -> T) -> (u64, T) {
        _ = PRICES.map(|(operation, _)| operation.take_count());
        let (began, result, mut price_ns) = (process_ns(), work(self), 0);
        *self.spent_ns.entry(name).or_default() += process_ns() - began;
        for (total, (operation, ns)) in self.counts.iter_mut().zip(PRICES) {
            let count = operation.take_count();
            *total += count;
            price_ns += count * ns;
        }
        (price_ns, result)
    }
}
