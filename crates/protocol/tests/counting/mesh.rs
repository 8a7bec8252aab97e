//! Honest validators with an anchor log that stays empty, and epochs of any length. Disks and work take no time, and
//! nothing is random.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::mem;
use std::sync::Arc;

use tidemark_protocol::{
    Asked, Disk, Envelope, HistorySetup, Input, MachineStatus, MakeSeat, Message, Now, Packet,
    ProcessSetup, Query, Record, Request, Seats, Server, ShellInput, Sign, Ticket, Tuning, VERSION,
    Validator, Writes,
};
use tidemark_types::{
    Cause, Charter, Claim, Epoch, FinalBatch, Genesis, Hash, Limits, Listing, Member, News,
    ProjectId, PublicKey, SecretKey, SubmitterId, ValidatorId, meter,
};

const TICK_MS: u64 = 10;
const SUBMITTERS: u8 = 8;
pub const GOOD: Hash = Hash([1; 32]);
pub const BAD: Hash = Hash([2; 32]);

/// Given the time, the sender and the receiver, says when a message arrives, if it ever does.
type Network = Box<dyn Fn(u64, (usize, usize), &Message) -> Option<u64>>;

pub struct Host {
    key: SecretKey,
    share: Vec<u8>,
    seats: Option<Seats<Validator>>,
    /// Its inputs, by the time at which they arrive.
    inbox: BTreeMap<u64, Vec<Input>>,
    is_on_trial: bool,
    /// While this is set it takes no step, and its inputs wait.
    pub is_paused: bool,
    /// How far its wall clock is ahead.
    pub skew_ms: i64,
    pub data: Data,
}

#[derive(Default)]
pub struct Data {
    pub archive: BTreeMap<Epoch, Arc<FinalBatch>>,
    /// The write-ahead log, which is never pruned.
    pub wal: Vec<Record>,
}

pub struct Mesh {
    pub genesis: Arc<Genesis>,
    pub hosts: Vec<Host>,
    pub now_ms: u64,
    /// For how long every machine has been suspended, which the steady clocks do not count.
    pub suspended_ms: u64,
    pub network: Network,
    submitters: Vec<SecretKey>,
    /// Every vote that was sent, by its ticket, and whether it got a receipt.
    votes: Vec<(Claim, bool)>,
}

impl Disk for Data {
    type Error = Infallible;

    fn sync(&mut self, writes: &Writes) -> Result<(), Infallible> {
        let batches = writes.batches.iter().map(|it| (it.epoch(), it.clone()));
        self.archive.extend(batches);
        self.wal.extend_from_slice(&writes.records);
        Ok(())
    }
}

impl Mesh {
    pub fn new(size: u8, epoch_ms: u32) -> Self {
        Self::with_bystanders(size, epoch_ms, &[])
    }

    /// The same, with these further submitters, which never vote.
    pub fn with_bystanders(size: u8, epoch_ms: u32, bystanders: &[PublicKey]) -> Self {
        meter::remember_valid_signatures();
        let key = |seed| SecretKey::from_seed([seed; 32]);
        let mut keys = Vec::from_iter((0..size).map(key));
        keys.sort_by_key(SecretKey::public);
        let submitters = Vec::from_iter((100..100 + SUBMITTERS).map(key));
        let coin = tidemark_ceremony::in_memory(&keys);
        let member = |(index, key): (usize, &SecretKey)| Member {
            name: index.to_string(),
            key: key.public(),
        };
        let charter = Charter {
            start_ms: 0,
            epoch_ms,
            limits: Limits::for_submitters(submitters.len()),
            validators: keys.iter().enumerate().map(member).collect(),
            coin: coin.public,
            projects: 1,
            submitters: (submitters.iter().map(SecretKey::public))
                .chain(bystanders.iter().copied())
                .collect(),
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        };
        let host = |(key, share)| Host {
            key,
            share,
            seats: None,
            inbox: BTreeMap::new(),
            is_on_trial: false,
            is_paused: false,
            skew_ms: 0,
            data: Data {
                wal: vec![Record::first_start()],
                ..Data::default()
            },
        };
        let mut mesh = Self {
            genesis: Arc::new(Genesis::new(charter).unwrap()),
            hosts: keys.into_iter().zip(coin.shares).map(host).collect(),
            now_ms: 0,
            suspended_ms: 0,
            network: Box::new(|now, _, _| Some(now)),
            submitters,
            votes: Vec::new(),
        };
        mesh.start(0..size.into());
        mesh
    }

    /// The same, but each validator's upgrade can still be taken back.
    pub fn on_trial(size: u8, epoch_ms: u32) -> Self {
        let mut mesh = Self::new(size, epoch_ms);
        (0..size.into()).for_each(|it| mesh.put_on_trial(it));
        mesh
    }

    /// Starts these validators, or starts them afresh.
    pub fn start(&mut self, hosts: impl IntoIterator<Item = usize>) {
        for index in hosts {
            let host = &mut self.hosts[index];
            let setup = ProcessSetup {
                genesis: self.genesis.clone(),
                key: Some(host.key.clone()),
                shares: vec![host.share.clone()],
                ended_before: 0,
                history: HistorySetup::default(),
                version: VERSION,
                nonce: self.now_ms + index as u64,
                workers: 2,
                tuning: Tuning {
                    is_on_trial: host.is_on_trial,
                    ..Tuning::default()
                },
            };
            let make: MakeSeat<Validator> = Box::new(Validator::new);
            let recent = host.data.archive.values().cloned().collect();
            host.seats = Some(Seats::new(setup, recent, host.data.wal.clone(), make));
            host.inbox.clear();
        }
    }

    pub fn stop(&mut self, hosts: impl IntoIterator<Item = usize>) {
        hosts.into_iter().for_each(|it| self.hosts[it].seats = None);
    }

    pub fn put_on_trial(&mut self, host: usize) {
        self.hosts[host].is_on_trial = true;
        self.start([host]);
    }

    pub fn complete_upgrade(&mut self, hosts: impl IntoIterator<Item = usize>) {
        for index in hosts {
            let (now, host) = (self.now(index), &mut self.hosts[index]);
            host.is_on_trial = false;
            let seats = host.seats.as_mut().unwrap();
            seats.hear(now, ShellInput::UpgradeComplete);
        }
    }

    pub fn show_strain(&mut self, host: usize, sign: Sign) {
        let now = self.now(host);
        let seats = self.hosts[host].seats.as_mut().unwrap();
        seats.hear(now, ShellInput::Strained(sign, now.steady_ms));
    }

    pub fn status(&self, host: usize) -> MachineStatus {
        let status = self.hosts[host]
            .seats
            .as_ref()
            .unwrap()
            .status(self.now(host));
        status.seat.unwrap().1
    }

    fn now(&self, host: usize) -> Now {
        Now {
            unix_ms: self.now_ms.saturating_add_signed(self.hosts[host].skew_ms),
            steady_ms: self.now_ms - self.suspended_ms,
        }
    }

    /// Sends a validator one submitter's vote, and lets no time pass.
    pub fn vote(&mut self, host: usize, submitter: u32, epoch: u64) -> Claim {
        self.vote_for(GOOD, host, submitter, epoch)
    }

    /// The same, for any hash.
    pub fn vote_for(&mut self, hash: Hash, host: usize, submitter: u32, epoch: u64) -> Claim {
        let claim = Claim {
            project: ProjectId(0),
            epoch: Epoch(epoch),
            submitter: SubmitterId(submitter),
            hash,
        };
        let request = Request {
            ticket: Ticket(self.votes.len() as u64),
            submissions: vec![claim.sign(&self.genesis, &self.submitters[submitter as usize])],
            sole: true,
            crowd: Default::default(),
            wait_ms: None,
            keeps_first: false,
        };
        self.votes.push((claim, false));
        let now = self.now(host);
        let seats = self.hosts[host].seats.as_mut().unwrap();
        seats.submit(now, request);
        claim
    }

    pub fn has_receipt(&self, claim: Claim) -> bool {
        self.votes.contains(&(claim, true))
    }

    /// The batch that lists a claim at validator 0, and how it does.
    pub fn listing(&self, claim: Claim) -> Option<(u64, Listing)> {
        let mut later = self.hosts[0].data.archive.range(claim.epoch..);
        later.find_map(|(epoch, it)| {
            let entry = it
                .entries
                .to_vec()
                .into_iter()
                .find(|it| it.claim == claim)?;
            Some((epoch.0, entry.listing))
        })
    }

    /// Whether an epoch's batch has results, if it is final at validator 0.
    pub fn has_results(&self, epoch: u64) -> Option<bool> {
        let batch = self.hosts[0].data.archive.get(&Epoch(epoch))?;
        Some(batch.header().results.count > 0)
    }

    /// An epoch's trouble, and the hash of its only project, as they are final at validator 0.
    pub fn outcome(&self, epoch: u64) -> (Option<Cause>, Option<Hash>) {
        let batch = &self.hosts[0].data.archive[&Epoch(epoch)];
        let cause = batch.header().trouble().map(|it| it.cause);
        (cause, batch.results.first().and_then(|it| it.hash))
    }

    /// Runs until so many hundredths of an epoch have passed.
    pub fn run_to(&mut self, epoch: u64, percent: u64) {
        let epoch_ms = u64::from(self.genesis.charter().epoch_ms);
        while self.now_ms < epoch * epoch_ms + percent * epoch_ms / 100 {
            self.tick();
        }
    }

    pub fn tick(&mut self) {
        self.now_ms += TICK_MS;
        let mut mail = Vec::new();
        for index in 0..self.hosts.len() {
            let (now, host) = (self.now(index), &mut self.hosts[index]);
            if host.is_paused {
                continue;
            }
            let later = host.inbox.split_off(&self.now_ms);
            let inputs = mem::replace(&mut host.inbox, later).into_values().flatten();
            let Some(seats) = &mut host.seats else {
                continue;
            };
            inputs.for_each(|it| seats.handle(now, 0, it));
            for (_, step) in seats.step(now) {
                let done = step.jobs.into_iter().map(|it| Input::Done(it.run()));
                host.inbox.entry(self.now_ms).or_default().extend(done);
                let Ok(output) = step.unsynced.sync(&mut host.data);
                for reply in output.replies {
                    self.votes[reply.ticket.0 as usize].1 = reply.answers[0].is_ok();
                }
                for (server, query) in output.queries {
                    if let (Server::Log, Query::News { at, .. }) = (&server, query) {
                        let (handovers, latest) = Default::default();
                        let news = News { handovers, latest };
                        seats.hear(now, ShellInput::News(Some(Asked { server, at }), news));
                    }
                }
                let read = |epoch| host.data.archive.get(&epoch).map(|it| it.to_bytes());
                let served = output.serves.iter().map(|it| it.answer(read, |_| None));
                let envelopes = output.packets.into_iter().chain(served);
                mail.extend(envelopes.map(|it| (index, it)));
            }
        }
        for (from, Envelope { to, packet, .. }) in mail {
            for message in packet.messages {
                if let Some(at) = (self.network)(self.now_ms, (from, to.index()), &message) {
                    let (position, messages) = (packet.position, vec![message]);
                    let input =
                        Input::Packet(ValidatorId(from as u8), Packet { position, messages });
                    let inbox = &mut self.hosts[to.index()].inbox;
                    inbox.entry(at).or_default().push(input);
                }
            }
        }
        let archives = self.hosts.iter().map(|it| &it.data.archive);
        for (epoch, batch) in archives.filter_map(|it| it.last_key_value()) {
            assert!(self.genesis.cutoff_ms(*epoch) <= self.now_ms, "it is early");
            let first = self.hosts[0].data.archive.get(epoch);
            assert!(first.is_none_or(|it| it.header() == batch.header()));
        }
    }
}
