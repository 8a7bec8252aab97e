//! The account that pays, and its transactions that are not yet in a block.
//!
//! Nonces are counted from the latest block, and never from a node's pool. So whatever an earlier
//! run left in the pool is either mined or outbid, and no node's error has to be understood.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use alloy::consensus::crypto::secp256k1::{recover_signer, sign_message};
use alloy::consensus::{SignableTransaction, TxEip1559};
use alloy::eips::Encodable2718;
use alloy::primitives::{Address, B256, Bytes, TxKind, U64, U256};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidemark_types::api::Url;
use tidemark_types::{Epoch, Genesis, files};
use tracing::{debug, info};

use crate::endpoint::{Block, Endpoint};
use crate::fees::Fees;

/// How many transactions may wait at once. A node's pool keeps this many for any account.
pub const IN_FLIGHT: usize = 16;
/// A transaction that this many blocks have passed over is outbid.
const STUCK_BLOCKS: u64 = 3;
/// One that has waited this long is sent again as it is, in case the node has dropped it.
const RESEND_AFTER: Duration = Duration::from_secs(10);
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
    /// The latest block when those were bid.
    bid_at: U64,
    sent_at: Instant,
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

    /// Whether another transaction may be sent, and none for this epoch is waiting.
    pub fn has_room_for(&self, epoch: Epoch) -> bool {
        self.waiting.len() < IN_FLIGHT && self.waiting.iter().all(|it| it.call.epoch != Some(epoch))
    }

    /// Forgets the transactions whose nonces are used in this block, and presses the rest.
    pub async fn tend(&mut self, block: &Block) -> Result<()> {
        let account = (self.address, block.number);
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
                let (first, stuck) = (self.first_bid(block).await?, &self.waiting[place]);
                let fees = stuck.fees.raised(first, self.max_fee);
                self.check_funds(block, stuck.gas, fees).await?;
                (self.waiting[place].fees, self.waiting[place].bid_at) = (fees, block.number);
                info!(
                    nonce = self.nonce_of(place),
                    fees.max, "a transaction is stuck"
                );
            } else if self.waiting[place].sent_at.elapsed() < RESEND_AFTER {
                continue;
            }
            // A node refuses what it has already.
            if let Err(error) = self.broadcast(place).await {
                debug!("{error:#}");
            }
        }
        Ok(())
    }

    /// Sends a transaction, unless it would revert, and returns its nonce. Once it is signed it counts as
    /// waiting, since an endpoint that fails may have taken it.
    pub async fn send(&mut self, block: &Block, call: Call) -> Result<u64> {
        // Left to itself, a node may try it after its pool, where an earlier run's copy makes it revert.
        let trial = json!({ "from": self.address, "to": call.to, "data": call.input });
        let gas: u64 = (self
            .endpoint
            .call::<U64>("eth_estimateGas", (trial, block.number))
            .await?)
            .to();
        let (gas, fees) = (gas.saturating_add(gas / 4), self.first_bid(block).await?);
        self.check_funds(block, gas, fees).await?;
        let (place, epoch) = (self.waiting.len(), call.epoch.map(|it| it.0));
        self.waiting.push_back(Waiting {
            call,
            gas,
            fees,
            bid_at: block.number,
            sent_at: Instant::now(),
        });
        let (transaction, nonce) = (self.broadcast(place).await?, self.nonce_of(place));
        info!(epoch, nonce, %transaction, "sent");
        Ok(nonce)
    }

    fn nonce_of(&self, place: usize) -> u64 {
        self.nonce.saturating_add(place as u64)
    }

    async fn first_bid(&self, block: &Block) -> Result<Fees> {
        let tip: U64 = (self.endpoint.call("eth_maxPriorityFeePerGas", NO_PARAMS)).await?;
        Ok(Fees::first(
            block.base_fee_per_gas.to(),
            tip.to(),
            self.max_fee,
        ))
    }

    /// Otherwise an empty account's transactions would look stuck, and be bid up to the limit.
    async fn check_funds(&self, block: &Block, gas: u64, fees: Fees) -> Result<()> {
        let account = (self.address, block.number);
        let balance: U256 = self.endpoint.call("eth_getBalance", account).await?;
        let bids = self.waiting.iter().map(|it| (it.gas, it.fees));
        let cost = |(gas, fees): (u64, Fees)| U256::from(gas) * U256::from(fees.max);
        ensure!(
            balance >= bids.chain([(gas, fees)]).map(cost).sum::<U256>(),
            "the account {} needs more ether",
            self.address
        );
        Ok(())
    }

    async fn broadcast(&mut self, place: usize) -> Result<B256> {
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
        self.endpoint.call("eth_sendRawTransaction", [signed]).await
    }
}
