//! The relay, which posts a network's batches to its contract. `docs/contract.md` describes both.
//!
//! It stores nothing. Each round it compares the `backlog` of batches with what the `contract`
//! holds, and has the `wallet` send the difference. So a crash, a reorganisation of the chain and
//! a second relay need no rules of their own.

mod backlog;
mod contract;
mod endpoint;
mod fees;
mod metrics;
mod origin;
mod wallet;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

pub use alloy::primitives::{Address, B256, Bytes};
use anyhow::{Context, Result, bail, ensure};
use prometheus_client::metrics::gauge::Gauge;
use tidemark_client::Client;
use tidemark_http::metrics::labelled;
use tidemark_types::Epoch;
use tidemark_types::attestation::Statement;
use tokio::time::sleep;
use tracing::{info, warn};

use self::backlog::Backlog;
use self::contract::{Contract, MOST_SURVEYED};
use self::endpoint::Endpoint;
use self::metrics::Metrics;
pub use self::origin::{Creation, Origin};
pub use self::wallet::Chain;
use self::wallet::Wallet;

/// How many epochs a batch may go without an attestation, or its transaction without a block, before
/// the operator is told.
const USUAL_EPOCHS: u64 = 10;

/// Which batches to post. A handover to another key is always posted.
pub struct Choice {
    /// Only this many of the latest agreed batches.
    pub catch_up: usize,
    /// Only those whose epoch is a multiple of this.
    pub every: NonZeroU64,
    /// Only once this many more epochs have passed.
    pub delay: u64,
}

impl Choice {
    /// A batch is made when its epoch has ended, so the delay counts from then.
    fn is_due(&self, epoch: Epoch, now: Epoch) -> bool {
        self.delay == 0 || epoch.0.saturating_add(self.delay) < now.0
    }
}

/// Deploys a contract for the client's network, and returns its address once it is in a block.
pub async fn deploy(client: &Client, chain: &Chain) -> Result<Address> {
    let endpoint = Endpoint::new(&chain.rpc)?;
    let mut wallet = Wallet::open(&endpoint, chain, &client.eras()).await?;
    let block = endpoint.latest_block().await?;
    wallet.tend(&block).await?;
    let creation = contract::creation(client.genesis())?;
    let sent = wallet.send(&block, creation).await;
    let nonce = sent.context("cannot deploy the contract, which needs a chain with EIP-2537")?;
    let address = wallet.address().create(nonce);
    info!(contract = %address, "waiting for the deployment to be in a block");
    while wallet.nonce() <= nonce {
        sleep(round(client)).await;
        let tend = async { wallet.tend(&endpoint.latest_block().await?).await };
        if let Err(error) = tend.await {
            warn!("{error:#}");
        }
    }
    Contract::at(&endpoint, address, &Origin::default(), &client.eras()).await?;
    Ok(address)
}

/// Posts batches for ever. It fails only at its start, if it cannot use the key or the contract.
pub async fn run(
    client: &Client,
    chain: &Chain,
    address: Address,
    origin: &Origin,
    choice: &Choice,
    metrics_listen: Option<SocketAddr>,
) -> Result<Infallible> {
    ensure!(
        choice.delay < choice.catch_up as u64,
        "--catch-up must be more than --delay, or every batch is too old before it is due"
    );
    let metrics = &Arc::<Metrics>::default();
    metrics_listen.map_or(Ok(()), |it| metrics.clone().serve(it))?;
    let (endpoint, eras) = (&Endpoint::new(&chain.rpc)?, client.eras());
    let mut relay = Relay {
        wallet: Wallet::open(endpoint, chain, &eras).await?,
        contract: Contract::at(endpoint, address, origin, &eras).await?,
        backlog: Backlog::default(),
        sweep: Sweep::default(),
        client,
        endpoint,
        choice,
        metrics,
    };
    info!(account = %relay.wallet.address(), contract = %address, "relaying");
    let [mut of_mesh, mut of_chain] = ["mesh", "chain"].map(|side| Trouble {
        last: None,
        failing: labelled(&metrics.relay_failing, "side", side),
    });
    loop {
        let read = relay
            .backlog
            .update(client, choice.catch_up, relay.wallet.is_full())
            .await;
        of_mesh.note(read.context("cannot read the network's batches"));
        of_chain.note(relay.post().await);
        sleep(round(client)).await;
    }
}

fn round(client: &Client) -> Duration {
    let epoch_ms = client.genesis().charter().epoch_ms;
    Duration::from_millis((epoch_ms / 6).clamp(250, 2000).into())
}

struct Relay<'a> {
    client: &'a Client,
    endpoint: &'a Endpoint,
    choice: &'a Choice,
    metrics: &'a Metrics,
    backlog: Backlog,
    sweep: Sweep,
    contract: Contract<'a>,
    wallet: Wallet<'a>,
}

impl Relay<'_> {
    /// Sends what the contract lacks, as far as the wallet has room. It takes a few calls to find out,
    /// however long the backlog and however quick the chain. A batch that has no attestation holds up no other.
    async fn post(&mut self) -> Result<()> {
        let block = self.endpoint.latest_block().await?;
        self.wallet.tend(&block).await?;
        let (eras, now) = (self.client.eras(), self.client.current_epoch());
        let is_due = |it: &Statement| self.choice.is_due(it.epoch, now);

        // Nothing under a key can be posted before the handover to that key is in a block.
        let handovers = self
            .contract
            .lacking(&block, backlog::changes_of_key(&eras));
        let handover = handovers.await?.into_iter().next();
        let successor = handover.as_ref().and_then(|it| it.successor.as_ref());
        let batches = self.backlog.statements(self.choice.catch_up).filter(|it| {
            it.successor.is_none()
                && it.epoch.0 % self.choice.every == 0
                && successor.is_none_or(|next| it.epoch < next.first_epoch)
        });
        let batches = Vec::from_iter(batches.filter(|it| is_due(it)));
        let surveyed = self.sweep.choose(&batches).map(|&it| it.clone());
        let batches = self.contract.lacking(&block, surveyed).await?;
        let handover = Vec::from_iter(handover.filter(is_due));

        let mut overdue = None;
        for statements in handover.chunks(1).chain(batches.chunks(wallet::IN_FLIGHT)) {
            let unattested = self.send(statements).await?;
            overdue = overdue.or(unattested.filter(|it| it.0 + USUAL_EPOCHS < now.0));
        }
        if !self.wallet.is_full() {
            self.sweep.move_on();
        }
        let epoch_ms = u64::from(eras.charter().epoch_ms);
        ensure!(
            self.wallet.longest_wait() < Duration::from_millis(USUAL_EPOCHS * epoch_ms),
            "no block has taken the transaction with nonce {} for {USUAL_EPOCHS} epochs: the endpoint \
             may refuse it, or its node may have stopped following the chain",
            self.wallet.nonce()
        );
        match overdue {
            Some(epoch) => bail!("too few validators have attested to epoch {epoch} so far"),
            None => Ok(()),
        }
    }

    /// Returns the first epoch that it left out for want of an attestation.
    async fn send(&mut self, statements: &[Statement]) -> Result<Option<Epoch>> {
        let (mut wanted, mut unattested) = (statements.to_vec(), None);
        wanted.retain(|it| self.wallet.has_room_for(it.epoch));
        let attestations = self.client.attestations(&wanted).await;
        for (Statement { epoch, .. }, attestation) in wanted.into_iter().zip(attestations) {
            match attestation {
                Some(attestation) if self.wallet.has_room_for(epoch) => {
                    let posting = self.contract.posting(&attestation);
                    // By now the endpoint may have dropped the state of the round's first block.
                    let block = self.endpoint.latest_block().await?;
                    let sent = self.wallet.send(&block, posting).await;
                    sent.with_context(|| format!("cannot post epoch {epoch} yet"))?;
                    self.metrics.relay_postings.inc();
                }
                Some(_) => break,
                None => unattested = unattested.or(Some(epoch)),
            }
        }
        Ok(unattested)
    }
}

/// Chooses which batches a round asks the contract about: the newest, and a share of the older ones in turn.
#[derive(Default)]
struct Sweep {
    /// Where in the backlog that share begins.
    place: usize,
}

impl Sweep {
    fn choose<'a, T>(&mut self, backlog: &'a [T]) -> impl Iterator<Item = &'a T> + use<'a, T> {
        let (older, newest) = backlog.split_at(backlog.len().saturating_sub(MOST_SURVEYED));
        if self.place >= older.len() {
            self.place = 0;
        }
        older[self.place..].iter().take(MOST_SURVEYED).chain(newest)
    }

    /// The shares overlap, since batches slide towards the start as new ones come.
    fn move_on(&mut self) {
        self.place += MOST_SURVEYED / 2;
    }
}

/// The last round's error, so that one which lasts is logged only once.
struct Trouble {
    last: Option<String>,
    failing: Gauge,
}

impl Trouble {
    fn note(&mut self, outcome: Result<()>) {
        let now = outcome.err().map(|error| format!("{error:#}"));
        match &now {
            _ if now == self.last => {}
            Some(error) => warn!("{error}"),
            None => info!("working again"),
        }
        self.failing.set(now.is_some().into());
        self.last = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_round_asks_about_the_newest_batches_and_a_few_rounds_ask_about_all() {
        for length in [0, 1, 500, 501, 1000, 1001, 5000] {
            let (backlog, mut sweep) = (Vec::from_iter(0..length), Sweep::default());
            let mut asked = std::collections::BTreeSet::<usize>::new();
            for _ in 0..=length / 250 {
                let round = Vec::from_iter(sweep.choose(&backlog).copied());
                assert!(round.len() <= 2 * MOST_SURVEYED && round.is_sorted_by(|a, b| a < b));
                assert_eq!(round.last(), backlog.last());
                asked.extend(round);
                sweep.move_on();
            }
            assert_eq!(asked.len(), length);
        }
    }

    #[test]
    fn a_standby_leaves_a_batch_alone_for_its_whole_delay() {
        let first_due = |delay| {
            let choice = Choice {
                catch_up: 1,
                every: NonZeroU64::MIN,
                delay,
            };
            (10..).find(|&now| choice.is_due(Epoch(10), Epoch(now)))
        };
        // The batch of epoch 10 is made at the start of epoch 11.
        assert_eq!([0, 1, 3].map(first_due), [10, 12, 14].map(Some));
    }
}
