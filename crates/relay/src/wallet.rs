//! The account that pays, and its transactions that are not yet in a block.
//!
//! Nonces are counted from the latest block, and never from a node's pool. So whatever an earlier
//! run left in the pool is either mined or outbid.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use alloy::consensus::crypto::secp256k1::{recover_signer, sign_message};
use alloy::consensus::{SignableTransaction, TxEip1559};
use alloy::eips::Encodable2718;
use alloy::primitives::{Address, B256, Bytes, TxKind, U64, U256};
use anyhow::{Context, Error, Result, ensure};
use serde_json::json;
use tidemark_types::api::Url;
use tidemark_types::{Epoch, Genesis, files};
use tracing::{debug, info, warn};

use crate::endpoint::{Block, Endpoint};
use crate::fees::Fees;

/// How many transactions may wait at once. A node's pool keeps this many for any account.
pub const IN_FLIGHT: usize = 16;
/// A transaction that this many blocks have passed over is outbid.
const STUCK_BLOCKS: u64 = 3;
/// One that has waited this long is sent again as it is, in case the node has dropped it.
const RESEND_AFTER: Duration = Duration::from_secs(10);
/// This share of a block's gas may pay less than the going tip, since builders are also paid in other ways.
const CHEAP_PERCENTILE: u8 = 25;
const NO_PARAMS: [(); 0] = [];

/// A chain, and how to pay for transactions on it.
pub struct Chain {
    /// A JSON-RPC endpoint. No part of it is ever shown.
    pub rpc: Url,
    /// The file with the secret key of the account that pays.
    pub key: PathBuf,
    /// The most wei to pay for a unit of gas.
    pub max_fee: u128,
}

/// What a transaction does.
pub struct Call {
    pub to: TxKind,
    pub input: Bytes,
    /// The epoch that it posts, if any.
    pub epoch: Option<Epoch>,
}

struct Waiting {
    call: Call,
    gas: u64,
    fees: Fees,
    /// The last bid that a node took, or found too low. Only such a bid is ever outbid.
    weighed: Option<Fees>,
    /// Whether it found that bid too low.
    was_too_low: bool,
    /// The latest block when `fees` were bid, or first weighed.
    bid_at: U64,
    sent_at: Instant,
    first_sent_at: Instant,
}

pub struct Wallet<'a> {
    endpoint: &'a Endpoint,
    chain_id: u64,
    secret: B256,
    address: Address,
    max_fee: u128,
    /// The first nonce that no block has used, which is that of the first waiting transaction.
    nonce: u64,
    waiting: VecDeque<Waiting>,
}

impl<'a> Wallet<'a> {
    pub async fn open(endpoint: &'a Endpoint, chain: &Chain, eras: &Genesis) -> Result<Self> {
        let (key, file) = (files::read_key(&chain.key)?, chain.key.display());
        let mut members = (eras.eras().iter()).flat_map(|it| &it.membership.council().validators);
        ensure!(
            members.all(|it| it.key != key.public()),
            "{file} is a validator's key: give the relay one of its own"
        );
        let secret = B256::from(key.seed());
        let signature = sign_message(secret, B256::ZERO).ok();
        let signature = signature.with_context(|| format!("{file} is not an Ethereum key"))?;
        Ok(Self {
            address: recover_signer(&signature, B256::ZERO)?,
            chain_id: endpoint.call::<U64>("eth_chainId", NO_PARAMS).await?.to(),
            max_fee: chain.max_fee,
            nonce: 0,
            waiting: VecDeque::new(),
            endpoint,
            secret,
        })
    }

    pub fn address(&self) -> Address {
        self.address
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= IN_FLIGHT
    }

    /// For how long the first waiting transaction has waited. No later one can be in a block before it.
    pub fn longest_wait(&self) -> Duration {
        (self.waiting.front()).map_or(Duration::ZERO, |it| it.first_sent_at.elapsed())
    }

    /// Whether another transaction may be sent, and none for this epoch is waiting.
    pub fn has_room_for(&self, epoch: Epoch) -> bool {
        !self.is_full() && self.waiting.iter().all(|it| it.call.epoch != Some(epoch))
    }

    /// Forgets the transactions whose nonces are used in this block, and presses the rest.
    pub async fn tend(&mut self, block: &Block) -> Result<()> {
        let account = (self.address, block.by_hash());
        let nonce: U64 = self
            .endpoint
            .call("eth_getTransactionCount", account)
            .await?;
        // If a reorganisation has taken nonces back, we start afresh, as after a crash.
        let used = nonce
            .to::<u64>()
            .checked_sub(self.nonce)
            .unwrap_or(u64::MAX);
        self.waiting
            .drain(..used.min(self.waiting.len() as u64) as usize);
        self.nonce = nonce.to();
        ensure!(
            block.base_fee_per_gas.to::<u128>() <= self.max_fee,
            "gas costs more than --max-fee allows"
        );
        for place in 0..self.waiting.len() {
            let passed = block.number.saturating_sub(self.waiting[place].bid_at);
            if passed.to::<u64>() >= STUCK_BLOCKS {
                self.bid_again(block, place).await?;
            } else if self.waiting[place].sent_at.elapsed() < RESEND_AFTER {
                continue;
            }
            match self.broadcast(block, place).await {
                Err(error) if was_weighed(&error) => debug!("{error:#}"),
                Err(error) => warn!(nonce = self.nonce_of(place), "{error:#}"),
                Ok(_) => {}
            }
        }
        Ok(())
    }

    async fn bid_again(&mut self, block: &Block, place: usize) -> Result<()> {
        let (first, stuck) = (self.first_bid(block).await?, &self.waiting[place]);
        // No block can take a transaction until it has those before it, whatever it bids.
        let mut before = self.waiting.range(..place);
        let is_held_up = before.any(|it| it.weighed != Some(it.fees));
        let (gas, wanted) = match stuck.weighed {
            Some(weighed) if is_held_up => (stuck.gas, weighed),
            Some(weighed) => {
                // The last bid costs all that we may pay, and the price may not be what is wrong.
                let raised = weighed.raised(first, self.max_fee);
                let is_needless = raised.is_last(self.max_fee)
                    && !stuck.was_too_low
                    && weighed.pays(block.base_fee_per_gas.to(), self.going_tip(block).await?);
                (stuck.gas, if is_needless { weighed } else { raised })
            }
            // If it would revert by now, its nonce must still be used.
            None => (
                self.gas(block, &stuck.call).await.unwrap_or(stuck.gas),
                first,
            ),
        };
        let bids = [wanted, stuck.fees, first];
        let fees = self.affordable(block, place, gas, &bids).await?;
        let stuck = &mut self.waiting[place];
        (stuck.gas, stuck.fees, stuck.bid_at) = (gas, fees, block.number);
        let nonce = self.nonce_of(place);
        info!(nonce, fees.max, fees.tip, "a transaction is stuck");
        Ok(())
    }

    /// Sends a transaction, unless it would revert, and returns its nonce. Once it is signed it counts as
    /// waiting, since an endpoint that fails may have taken it.
    pub async fn send(&mut self, block: &Block, call: Call) -> Result<u64> {
        let (place, epoch) = (self.waiting.len(), call.epoch.map(|it| it.0));
        let (gas, first) = (self.gas(block, &call).await?, self.first_bid(block).await?);
        let fees = self.affordable(block, place, gas, &[first]).await?;
        self.waiting.push_back(Waiting {
            call,
            gas,
            fees,
            weighed: None,
            was_too_low: false,
            bid_at: block.number,
            sent_at: Instant::now(),
            first_sent_at: Instant::now(),
        });
        let (transaction, nonce) = (self.broadcast(block, place).await?, self.nonce_of(place));
        info!(epoch, nonce, %transaction, "sent");
        Ok(nonce)
    }

    fn nonce_of(&self, place: usize) -> u64 {
        self.nonce.saturating_add(place as u64)
    }

    async fn gas(&self, block: &Block, call: &Call) -> Result<u64> {
        // Left to itself, a node may try it after its pool, where an earlier run's copy makes it revert.
        // EIP-1898 does not cover this method, so the block goes by its number.
        let trial = json!({ "from": self.address, "to": call.to, "data": call.input });
        let estimate = self
            .endpoint
            .call::<U64>("eth_estimateGas", (trial, block.number));
        let gas: u64 = estimate.await?.to();
        Ok(gas.saturating_add(gas / 4))
    }

    async fn first_bid(&self, block: &Block) -> Result<Fees> {
        let tip = self.suggested_tip().await?;
        Ok(Fees::first(block.base_fee_per_gas.to(), tip, self.max_fee))
    }

    async fn suggested_tip(&self) -> Result<u128> {
        let tip: U64 = (self.endpoint.call("eth_maxPriorityFeePerGas", NO_PARAMS)).await?;
        Ok(tip.to())
    }

    /// The suggested tip, or a higher one if it was paid for most of the gas in each of the last blocks.
    async fn going_tip(&self, block: &Block) -> Result<u128> {
        let paid = self
            .endpoint
            .least_tip(STUCK_BLOCKS, block.number, CHEAP_PERCENTILE)
            .await;
        Ok(self.suggested_tip().await?.max(paid.to()))
    }

    /// The first of the `bids` that the account can pay for, after the transactions before `place`.
    async fn affordable(
        &self,
        block: &Block,
        place: usize,
        gas: u64,
        bids: &[Fees],
    ) -> Result<Fees> {
        let account = (self.address, block.by_hash());
        let balance: U256 = self.endpoint.call("eth_getBalance", account).await?;
        let cost = |gas: u64, fees: Fees| U256::from(gas) * U256::from(fees.max);
        let before = self.waiting.range(..place);
        let owed: U256 = before.map(|it| cost(it.gas, it.fees)).sum();
        let found = bids.iter().find(|it| owed + cost(gas, **it) <= balance);
        (found.copied()).with_context(|| format!("the account {} needs more ether", self.address))
    }

    async fn broadcast(&mut self, block: &Block, place: usize) -> Result<B256> {
        self.waiting[place].sent_at = Instant::now();
        let Waiting {
            call, gas, fees, ..
        } = &self.waiting[place];
        let transaction = TxEip1559 {
            chain_id: self.chain_id,
            nonce: self.nonce_of(place),
            gas_limit: *gas,
            max_fee_per_gas: fees.max,
            max_priority_fee_per_gas: fees.tip,
            to: call.to,
            input: call.input.clone(),
            ..TxEip1559::default()
        };
        let signature = sign_message(self.secret, transaction.signature_hash())?;
        let signed = Bytes::from(transaction.into_signed(signature).encoded_2718());
        let sent = self.endpoint.call("eth_sendRawTransaction", [signed]).await;
        let waiting = &mut self.waiting[place];
        if sent.as_ref().err().is_none_or(was_weighed) {
            waiting.was_too_low = sent.as_ref().is_err_and(|it| says(it, &TOO_LOW));
            if waiting.weighed.replace(waiting.fees) != Some(waiting.fees) {
                waiting.bid_at = block.number;
            }
        }
        sent
    }
}

const KNOWN: [&str; 3] = ["alreadyknown", "alreadyimported", ":knowntransaction"];
const TOO_LOW: [&str; 6] = [
    "underpriced",
    "replace",
    "feetoolow",
    "captoolow",
    "pricetoolow",
    "pricebelow",
];

/// Whether a node refused a transaction because it has it already, or wants a higher bid.
fn was_weighed(refusal: &Error) -> bool {
    says(refusal, &KNOWN) || says(refusal, &TOO_LOW)
}

/// Nodes have no codes for their refusals, and each kind has its own words.
fn says(refusal: &Error, words: &[&str]) -> bool {
    let refusal = refusal.to_string().to_lowercase().replace([' ', '_'], "");
    words.iter().any(|it| refusal.contains(it))
}
