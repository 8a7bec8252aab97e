//! What passes between one client and one validator, packet by packet.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::RngExt;
use tidemark_types::{Refusal, ValidatorId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::super::mesh::{ms, round_trip};
use super::machine::{Ballot, Link, Machine, REPLY_US, REQUEST_US, State};
use super::world::World;

const LOSS: f64 = 0.005;
/// How often a kernel repeats a call, and how much longer than a round trip it waits before it repeats data.
const SYN_AGAIN: Duration = Duration::from_secs(1);
const LEAST_RTO: Duration = Duration::from_millis(200);
const LONGEST_RTO: Duration = Duration::from_secs(30);
const BARE_BYTES: f64 = 70.0;
const HELLO_BYTES: f64 = 850.0;
const RECEIPT_BYTES: f64 = 2_000.0;
const REFUSAL_BYTES: f64 = 1_200.0;
const OUTCOME_BYTES: f64 = 950.0;

/// One connection, from the call on.
#[derive(Clone)]
pub struct Path {
    world: Arc<World>,
    validator: ValidatorId,
    trip: Duration,
    pub link: Arc<Link>,
}

impl Path {
    pub fn new(world: Arc<World>, beside: ValidatorId, validator: ValidatorId) -> Self {
        Self {
            world,
            validator,
            trip: round_trip(beside, validator),
            link: Arc::default(),
        }
    }

    fn machine(&self) -> &Machine {
        &self.world.machines[self.validator.index()]
    }

    fn is_lost(&self, packets: f64) -> bool {
        self.machine().is_dropping() || self.world.rng.lock().random_bool(LOSS * packets)
    }

    /// Waits for TCP to send these packets again, if one is lost.
    async fn lose(&self, packets: f64) {
        let mut pause = 2 * self.trip + LEAST_RTO;
        while self.is_lost(packets) {
            sleep(pause).await;
            pause *= 2;
        }
    }

    async fn up(&self, packets: f64) {
        self.lose(packets).await;
        sleep_until(self.machine().receive(&self.world, packets) + self.trip / 2).await;
    }

    async fn down(&self, packets: f64, bytes: f64) {
        self.lose(packets).await;
        sleep_until(self.machine().send(&self.world, packets, bytes) + self.trip / 2).await;
    }

    /// Packets that nobody waits for, such as acknowledgements.
    fn aside(&self, packets_in: f64, packets_out: f64) {
        let machine = self.machine();
        if !machine.is_dropping() {
            machine.receive(&self.world, packets_in);
            machine.send(&self.world, packets_out, packets_out * BARE_BYTES);
        }
    }

    /// What the work gives, unless either end closes the connection first.
    async fn while_open<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.link.is_closed.wait() => None,
            done = work => Some(done),
        }
    }

    /// Ends when the validator's kernel has answered, and says whether it took the call.
    pub async fn call(&self) -> bool {
        let (world, machine) = (&self.world, self.machine());
        world.count(1.0, |it| &mut it.calls);
        let mut answered_at = None;
        loop {
            let is_lost = self.is_lost(2.0);
            let in_at = machine.receive(world, f64::from(!is_lost));
            if answered_at.is_none() && !is_lost && machine.picks_up(world) {
                let out = machine.send(world, 1.0, BARE_BYTES) - Instant::now();
                answered_at = Some(in_at + out + self.trip);
            }
            let at = answered_at.unwrap_or(Instant::now() + 2 * SYN_AGAIN);
            if timeout(SYN_AGAIN, sleep_until(at)).await.is_ok() {
                return machine.state() != State::Dead;
            }
        }
    }

    /// The TLS handshake. Its last message goes with the first request.
    pub async fn shake_hands(&self) -> Option<()> {
        let it = self.clone();
        let server = tokio::spawn(async move {
            let (world, machine) = (&it.world, it.machine());
            it.up(2.0).await;
            // The queue may have filled since the call was answered. The caller's kernel then repeats
            // its hello, until the caller leaves with a reset.
            let mut pause = 2 * it.trip + LEAST_RTO;
            while !machine.picks_up(world) {
                (pause < LONGEST_RTO).then_some(())?;
                it.while_open(sleep(pause)).await?;
                it.up(1.0).await;
                pause *= 2;
            }
            machine.accept(world, &it.link).await;
            let since = Instant::now();
            machine.turn(world, &it.link).await?;
            machine.work(0.0).await;
            world.count(1.0, |it| &mut it.handshakes);
            // A hello that is not answered at once is acknowledged. HTTP/2's settings are too.
            it.aside(2.0, 1.0 + f64::from(since.elapsed() > ms(40)));
            it.down(1.0, HELLO_BYTES).await;
            Some(())
        });
        self.while_open(server).await?.ok()??;
        self.link.is_up.store(true, Relaxed);
        Some(())
    }

    /// Sends a vote, which the validator works on even if the client leaves.
    pub async fn submit(
        &self,
        ballot: Arc<Ballot>,
        epoch: usize,
        wait: Duration,
        sign: Arc<Notify>,
    ) -> Option<Result<(), Refusal>> {
        let it = self.clone();
        let server = tokio::spawn(async move {
            let (world, machine) = (&it.world, it.machine());
            it.up(1.0).await;
            it.while_open(machine.work(REQUEST_US)).await?;
            let path = it.clone();
            tokio::spawn(async move {
                path.down(1.0, BARE_BYTES).await;
                path.aside(1.0, 0.0);
                sign.notify_one();
            });
            it.link.requests.fetch_add(1, Relaxed);
            let answer = machine.submit(world, &ballot, epoch, wait).await;
            it.link.is_voters.fetch_or(answer.is_ok(), Relaxed);
            it.link.requests.fetch_sub(1, Relaxed);
            match answer {
                Ok(()) => it.reply(2.0, RECEIPT_BYTES).await?,
                Err(_) => it.reply(1.0, REFUSAL_BYTES).await?,
            }
            Some(answer)
        });
        self.while_open(server).await?.ok()?
    }

    pub async fn ping(&self) {
        self.up(1.0).await;
        self.machine().work(30.0).await;
        self.down(1.0, BARE_BYTES).await;
        self.aside(1.0, 0.0);
    }

    /// Replies wait for what parcels, handshakes and pongs leave of the uplink.
    async fn reply(&self, packets: f64, bytes: f64) -> Option<()> {
        let machine = self.machine();
        self.while_open(machine.work(REPLY_US)).await?;
        let turn = self.while_open(machine.uplinks_turn()).await?;
        let sent_at = machine.send(&self.world, packets, bytes);
        drop(turn);
        sleep_until(sent_at + self.trip / 2).await;
        self.lose(packets).await;
        self.aside((1.0 + packets) / 2.0, 0.0);
        Some(())
    }

    pub async fn outcome(&self) {
        self.reply(1.0, OUTCOME_BYTES).await;
    }

    pub fn hang_up(&self) {
        if self.link.is_closed.set(()).is_ok() {
            match self.link.is_up.load(Relaxed) {
                true => self.aside(4.0, 3.0),
                false => self.aside(1.0, 0.0),
            }
        }
    }
}
