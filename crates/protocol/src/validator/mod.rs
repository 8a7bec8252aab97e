//! The validator: its parts, how it is restored, and the order in which a step moves them.

mod messages;

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{
    Claim, Epoch, Evidence, FinalBatch, Genesis, Refusal, RefusalCode, SecretKey, ValidatorId,
    ValidatorSet,
};

use crate::catch_up::CatchUp;
use crate::context::{Context, Metronome, Outbox};
use crate::desk::{Desk, Floor};
use crate::epoch::{OpenEpoch, Sealing};
use crate::evidence::Dossier;
use crate::finality::Finality;
use crate::job::Finding;
use crate::lane::inbox::Inbox;
use crate::ledger::Ledger;
use crate::peers::Peers;
use crate::recovery::{Recovery, Witness};
use crate::subset::{CoinKey, Hint};
use crate::{
    Channel, Envelope, Event, Heartbeat, Input, Machine, Mark, Message, Now, Output, Packet, Phase,
    Record, Status, Step, Tuning, Unsynced,
};

/// What a validator is given at each start.
pub struct Setup {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// The key of one of its validators.
    pub key: SecretKey,
    /// That validator's share of the coin.
    pub coin: CoinKey,
    /// A random number, new at every start.
    pub nonce: u64,
    /// How many jobs the shell can run at once.
    pub workers: usize,
    /// Its waits.
    pub tuning: Tuning,
}

/// One validator.
pub struct Validator {
    cx: Context,
    coin: Arc<CoinKey>,
    phase: Phase,
    recovery: Recovery,
    witness: Witness,
    peers: Peers,
    heartbeat: Metronome,
    desk: Desk,
    inbox: Inbox,
    dossier: Dossier,
    /// The `window` epochs in which anything is packed, acked or voted on. Nothing else can pile up.
    epochs: BTreeMap<Epoch, OpenEpoch>,
    /// Our opinion of the last agreement, for our next digest.
    hint: Hint,
    /// The lanes that closed too late in the last epoch to be worth waiting for in this one.
    tardy: ValidatorSet,
    finality: Finality,
    catch_up: CatchUp,
    ledger: Ledger,
}

impl Validator {
    /// Restores a validator from its disk: the archive's last `late_window` batches, and the whole journal.
    ///
    /// # Panics
    /// If the key is not a validator's in this genesis.
    pub fn new(
        setup: Setup,
        recent: Vec<Arc<FinalBatch>>,
        records: impl IntoIterator<Item = Record>,
    ) -> Self {
        let Setup { genesis, key, coin, nonce, workers, tuning } = setup;
        let me = genesis.validator_with(&key.public()).expect("the shell has checked the key");
        let mut ledger = Ledger::new(&genesis);
        recent.into_iter().for_each(|batch| ledger.push(batch));
        let cx = Context {
            genesis,
            me,
            key,
            tuning,
            now: 0,
            unix_ms: 0,
            round_trip_ms: 0,
            backlog_ms: 0,
            unhelpful: ValidatorSet::EMPTY,
            out: Outbox::default(),
        };

        let (mut witness, mut dossier) = (Witness::default(), Dossier::default());
        let (mut standing, mut rescued, mut open) = (None, false, Vec::new());
        for record in records {
            match record {
                Record::Witnessed(peer, position) => witness.see(peer, position),
                Record::Evidence(evidence) => _ = dossier.keep(*evidence),
                Record::Standing(latest) => (standing, rescued) = (Some(latest), false),
                Record::Rescued => {
                    rescued = true;
                    open.retain(|record| matches!(record, Record::Parcel(_)));
                }
                _ if record.epoch() >= Some(ledger.next_epoch()) => open.push(record),
                _ => {}
            }
        }

        let recovery = Recovery::new(&cx, &ledger, standing, rescued, nonce);
        ledger.note_rescue(recovery.rescued_at(&cx));
        let mut validator = Self {
            coin: Arc::new(coin),
            phase: Phase::Starting,
            recovery,
            witness,
            peers: Peers::new(&cx),
            heartbeat: Metronome::default(),
            desk: Desk::default(),
            inbox: Inbox::new(&cx, workers),
            dossier,
            epochs: BTreeMap::new(),
            hint: Hint::default(),
            tardy: ValidatorSet::EMPTY,
            finality: Finality::default(),
            catch_up: CatchUp::default(),
            ledger,
            cx,
        };
        validator.open_epochs();
        for record in open {
            if let Some(epoch) = record.epoch().and_then(|epoch| validator.epochs.get_mut(&epoch)) {
                epoch.restore(&validator.cx, record);
            }
        }
        validator
    }

    fn open_epochs(&mut self) {
        for terms in &self.ledger.schedule().open {
            self.epochs
                .entry(terms.epoch)
                .or_insert_with(|| OpenEpoch::new(&self.cx, *terms, self.coin.clone()));
        }
    }

    fn set_time(&mut self, now: Now) {
        self.cx.now = now.steady_ms;
        self.cx.unix_ms = now.unix_ms.saturating_add_signed(self.peers.correction_ms());
    }

    fn is_serving(&self) -> bool {
        self.phase == Phase::Serving && self.recovery.phase(&self.ledger) == Phase::Serving
    }

    fn has_quorum(&self) -> bool {
        self.peers.reachable(&self.cx).len() + usize::from(self.is_serving())
            >= self.cx.committee().quorum()
    }

    /// Why no client can have a receipt just now.
    fn refusal(&self) -> Option<Refusal> {
        // A validator that is starting and hears no quorum is held up by that, and by nothing of its own.
        let hears_quorum = self.peers.heard(&self.cx).len() + 1 >= self.cx.committee().quorum();
        let code = match self.is_serving() {
            true if self.has_quorum() => return None,
            false if hears_quorum => RefusalCode::Recovering,
            _ => RefusalCode::NoQuorum,
        };
        Some(code.retry_after(2 * self.cx.tuning.heartbeat_ms))
    }

    fn on_done(&mut self, finding: Finding) {
        let serving = self.is_serving();
        let cx = &mut self.cx;
        match finding {
            Finding::Submissions { genuine, forged } => self.desk.on_checked(cx, genuine, forged),
            Finding::Parcels(track, deliveries) => {
                self.inbox.finished(track, &deliveries);
                for delivery in deliveries.into_iter().filter(|_| serving) {
                    if let Some(open) = self.epochs.get_mut(&delivery.epoch) {
                        open.on_checked(cx, &mut self.dossier, delivery);
                    }
                }
            }
            Finding::Reduced { batch, forked } if serving => {
                if forked {
                    cx.mark(Mark::ForkAgreed);
                }
                self.finality.on_reduced(cx, &self.ledger, *batch);
            }
            Finding::Reduced { .. } => {}
            Finding::Batches(from, batches) => {
                let batches = self.catch_up.on_checked(cx, &self.ledger, from, batches);
                if self.recovery.has_started() {
                    self.finalize(batches);
                }
            }
        }
    }

    /// A submission's whole way, in order, so that one step takes it as far as it can go.
    fn serve(&mut self) {
        let batches = self.finality.take_final(&self.cx, &self.ledger);
        self.finalize(batches);

        let cx = &mut self.cx;
        self.inbox.dispatch(cx);
        cx.backlog_ms = self.inbox.backlog_ms(cx);
        let silent_before = self.recovery.silent_before(&self.ledger);
        let reachable = self.peers.reachable(cx);
        self.desk.advance(
            cx,
            &mut Floor {
                epochs: &mut self.epochs,
                ledger: &self.ledger,
                reachable,
                distance_ms: self.peers.distance_ms(),
                tardy: self.tardy,
                silent_before,
            },
        );

        let sealing = Sealing {
            expected: reachable - self.tardy,
            dossier: &self.dossier,
            schedule: self.ledger.schedule(),
            hint: self.hint,
        };
        let checking = self.inbox.pending();
        for open in self.epochs.values_mut() {
            // Gaps pass the order on unchanged, so the first open epoch's is settled.
            if open.epoch == self.ledger.first_open() {
                open.subset.rank(&self.ledger.schedule().order);
            }
            open.seal_if_due(cx, open.epoch < silent_before, &sealing);
            open.be_patient(cx, reachable, self.peers.distance_ms());
            open.agree(cx, checking);
        }
        let first = self.epochs.values_mut().next().expect("some epoch is always open");
        self.finality.advance(cx, &self.ledger, first);
    }

    /// Takes batches as final: writes them, drops their epochs' state, and opens the next epochs.
    fn finalize(&mut self, batches: Vec<FinalBatch>) {
        if batches.is_empty() {
            return;
        }
        let cx = &mut self.cx;
        for batch in batches.into_iter().map(Arc::new) {
            if let Some(mut done) = self.epochs.remove(&batch.epoch()) {
                self.desk.requeue(cx, done.dismiss());
                self.hint = done.subset.hint(done.since_close_ms(cx), self.peers.distance_ms());
                self.tardy = done.tardy();
            }
            if batch.header().schedule.bars.len() > self.ledger.schedule().bars.len() {
                cx.mark(Mark::Barred);
            }
            self.ledger.push(batch.clone());
            cx.out.writes.batches.push(batch);
        }
        self.finality.on_final(&self.ledger);

        self.witness.write_all(cx);
        self.dossier.all().for_each(|evidence| cx.write(Record::Evidence(Box::new(evidence))));
        cx.out.writes.prune_below = Some(self.ledger.next_epoch());
        self.open_epochs();
    }

    /// Tells each peer how we stand, and chases whatever is overdue.
    fn beat(&mut self, now: Now) {
        let cx = &mut self.cx;
        let serving = self.phase == Phase::Serving;
        let open = self.epochs.values().filter(|_| serving);
        let lanes: Vec<_> = open.filter_map(|open| Some((open.epoch, open.heights()?))).collect();
        for peer in cx.peers().iter() {
            let heartbeat = Heartbeat {
                phase: self.phase,
                next_epoch: self.ledger.next_epoch(),
                lanes: lanes.clone(),
                unix_ms: now.unix_ms,
                your_lead_ms: self.peers.lead_ms(cx, peer),
            };
            cx.send(peer, Message::Heartbeat(Box::new(heartbeat)));
        }
        self.peers.tick(cx);
        cx.round_trip_ms = cx.round_trip_ms.min(cx.patience_ms()) * 9 / 10;
        self.recovery.ask(cx, self.peers.heard(cx));
        self.witness.write_moved(cx);

        let (reachable, checking) = (self.peers.reachable(cx), self.inbox.pending());
        for open in self.epochs.values_mut().filter(|_| serving) {
            open.pull_overdue(cx, &self.dossier, reachable, checking);
            open.chase_tip(cx);
        }
    }

    /// Says again all that peers need from us to finish the open epochs.
    fn repeat(&mut self, to: ValidatorSet) {
        if self.is_serving() {
            self.epochs.values().for_each(|open| open.repeat(&mut self.cx, to));
            self.finality.repeat(&mut self.cx, to);
        }
    }

    /// Ends the step: moves our position past its writes, and packs its messages behind that position.
    fn wrap_up(&mut self) -> Step {
        let cx = &mut self.cx;
        let writes = &cx.out.writes;
        // Remembering a peer's position must not move ours, or two validators would never fall quiet.
        let binding =
            |record: &Record| !matches!(record, Record::Witnessed(..) | Record::Standing(_));
        if !writes.batches.is_empty() || writes.records.iter().any(binding) {
            self.witness.write_moved(cx);
            self.recovery.bind(cx, &self.ledger);
        }

        let Outbox { writes, messages, replies, serves, jobs, events, wake_at } =
            std::mem::take(&mut cx.out);
        let mut packets = BTreeMap::<(Channel, ValidatorId), Vec<Message>>::new();
        for (to, message) in messages {
            to.iter().for_each(|peer| {
                packets.entry((message.channel(), peer)).or_default().push(message.clone())
            });
        }
        let position = self.recovery.position();
        let address = |((channel, to), messages)| Envelope {
            to,
            channel,
            packet: Packet { position, messages },
        };
        let output =
            Output { packets: packets.into_iter().map(address).collect(), replies, serves };
        let wake_at = wake_at.expect("a heartbeat is always to come");
        Step { jobs, events, wake_at, unsynced: Unsynced::new(writes, output) }
    }
}

impl Machine for Validator {
    fn handle(&mut self, now: Now, input: Input) {
        self.set_time(now);
        match input {
            Input::Packet(from, packet) if self.cx.peers().contains(from) => {
                self.on_packet(now, from, packet)
            }
            Input::Packet(..) => {}
            Input::Connected(peer) => {
                self.recovery.ask(&mut self.cx, ValidatorSet::of(peer));
                self.repeat(ValidatorSet::of(peer));
            }
            Input::Submit(request) => {
                let refusal = self.refusal();
                self.desk.admit(&mut self.cx, request, refusal);
            }
            Input::Done(done) => self.on_done(done.0),
        }
    }

    fn step(&mut self, now: Now) -> Step {
        self.set_time(now);
        let phase = self.recovery.phase(&self.ledger);
        let changed = std::mem::replace(&mut self.phase, phase) != phase;
        if changed {
            self.cx.report(Event::Phase(phase));
            self.repeat(self.cx.peers());
        }
        if let Some(refusal) = self.refusal() {
            self.desk.refuse_all(&mut self.cx, &mut self.epochs, refusal);
        }
        if phase == Phase::Serving {
            self.serve();
        }
        if self.recovery.has_started() {
            let ahead = self.peers.past(&self.cx, self.ledger.next_epoch());
            let voting = phase == Phase::Serving
                && self.peers.past(&self.cx, self.ledger.first_open().next()).is_empty();
            self.catch_up.advance(&mut self.cx, &self.ledger, ahead, voting);
        }
        let period_ms = self.cx.tuning.heartbeat_ms;
        if self.heartbeat.beats(&mut self.cx, period_ms) || changed {
            self.beat(now);
        }
        self.wrap_up()
    }

    fn status(&self, now: Now) -> Status {
        let cx = &self.cx;
        let clock_correction_ms = self.peers.correction_ms();
        Status {
            validator: cx.me,
            phase: self.phase,
            quorum: self.has_quorum(),
            behind: self.peers.past(cx, self.ledger.next_epoch().next()).len()
                > cx.committee().faults(),
            next_epoch: self.ledger.next_epoch(),
            clock_epoch: cx
                .genesis
                .epoch_at(now.unix_ms.saturating_add_signed(clock_correction_ms)),
            clock_correction_ms,
            open: self.ledger.schedule().open.clone(),
            waiting: self.desk.waiting(),
            peers: self.peers.statuses(cx),
        }
    }

    fn holds(&self, claim: &Claim) -> bool {
        self.epochs.values().any(|open| open.find(claim).is_some())
    }

    fn evidence(&self) -> Vec<Evidence> {
        self.dossier.all().collect()
    }
}
