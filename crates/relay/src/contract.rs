//! The calls of `contracts/src/Tidemark.sol`, and a cache of which epochs it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use alloy::primitives::{Address, B256, Bytes, TxKind, hex, keccak256};
use alloy::sol_types::{SolCall, SolValue};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidemark_types::attestation::{Attestation, Attesters};
use tidemark_types::{Epoch, Genesis};
use tracing::warn;

use crate::endpoint::{Block, Endpoint};
use crate::origin::{Creation, Origin, creating_input, first_block_with_code};
use crate::wallet::Call;

/// What `contracts/build.js` compiles. It is committed, so that building the relay needs no `solc`.
const BYTECODE: &str = include_str!("Tidemark.hex");
/// The compiler ends the code with a note of its version and the source's hash, which is never run.
const METADATA_BYTES: usize = 53;
/// The most posted epochs that are remembered. Forgetting them costs only a call for each.
const MOST_REMEMBERED: usize = 1 << 20;
/// The most blocks to go back through for an ancestor. That is about as many calls as it can save.
const MOST_STEPS: u64 = 256;

alloy::sol! {
    struct Statement {
        uint64 epoch;
        bytes32 batch;
        uint32 resultCount;
        bytes32 resultRoot;
        uint64 nextEpoch;
        bytes nextKey;
    }

    function GENESIS() returns (bytes32);
    function FIRST_KEY() returns (bytes32);
    function isPosted(uint64 epoch) returns (bool);
    function post(Statement statement, bytes key, bytes signature);
}

/// The transaction that deploys a network's contract.
pub fn creation(genesis: &Genesis) -> Result<Call> {
    let key = Bytes::from(Attesters::of(&genesis.eras()[0].membership)?.key().0);
    Ok(Call {
        to: TxKind::Create,
        input: [our_bytecode()?, arguments(genesis, key)].concat().into(),
        epoch: None,
    })
}

fn our_bytecode() -> Result<Vec<u8>> {
    Ok(hex::decode(BYTECODE.trim())?)
}

fn arguments(genesis: &Genesis, key: Bytes) -> Vec<u8> {
    (genesis.hash().0, key).abi_encode_params()
}

/// Whether two codes are the same, apart from the bytes in these places.
fn is_same_but_for(note: Range<usize>, one: &[u8], other: &[u8]) -> bool {
    one.len() == other.len()
        && one[..note.start] == other[..note.start]
        && one[note.end..] == other[note.end..]
}

/// A contract as it is in one block.
pub struct Contract<'a> {
    endpoint: &'a Endpoint,
    address: Address,
    block: Block,
    /// The first epoch of the key with which it was deployed.
    first: Epoch,
    /// Epochs that it holds in `newest`, which is `block` or descends from it.
    posted: BTreeSet<Epoch>,
    newest: Block,
    /// The blocks of a search for an ancestor that a failed call has interrupted.
    searched: BTreeMap<B256, Block>,
}

impl<'a> Contract<'a> {
    /// Checks that the contract at this address is this network's, and is genuine.
    pub async fn at(
        endpoint: &'a Endpoint,
        address: Address,
        origin: &Origin,
        eras: &Genesis,
    ) -> Result<Self> {
        let block = endpoint.latest_block().await?;
        let mut contract = Self {
            block,
            newest: block,
            searched: BTreeMap::new(),
            first: Epoch(0),
            posted: BTreeSet::new(),
            endpoint,
            address,
        };
        ensure!(
            contract.read(GENESISCall {}).await? == eras.hash().0,
            "the contract at {address} is another network's"
        );
        let key = contract.read(FIRST_KEYCall {}).await?;
        let era = eras.eras().iter().find(|era| {
            Attesters::of(&era.membership).is_ok_and(|it| keccak256(it.key().0) == key)
        });
        let foreign =
            || format!("the contract at {address} trusts a key that is not this network's");
        let era = era.with_context(foreign)?;
        contract.first = era.first_epoch;

        let block = contract.block.by_hash();
        let code: Bytes = endpoint
            .call("eth_getCode", (address, block.clone()))
            .await?;
        let key = Attesters::of(&era.membership)?.key().0.into();
        // Another compiler's note may have any length or none, so all of its bytecode must match.
        let (bytecode, note_bytes) = match &origin.bytecode {
            None => (our_bytecode()?, METADATA_BYTES),
            Some(theirs) => (theirs.clone(), 0),
        };
        let note_in = |code: &[u8]| code.len().saturating_sub(note_bytes)..code.len();
        let deployment = Bytes::from([&bytecode[..], &arguments(eras, key)].concat());
        // A trial of the deployment returns the code, with this network's constants in it.
        let trial = json!({ "data": deployment });
        let ours: Bytes = endpoint.call("eth_call", (trial, block)).await?;
        ensure!(
            is_same_but_for(note_in(&ours), &ours, &code),
            "the code at {address} is not the code that this program deploys, and may take forged \
             batches: check the address. Only if you compiled it yourself, give the result with --bytecode"
        );
        let note = note_in(&bytecode);
        match origin.creation {
            Creation::Somewhere => contract.check_creation(None, &deployment, note).await?,
            Creation::InBlock(it) => contract.check_creation(Some(it), &deployment, note).await?,
            Creation::ByFactory(factory, salt) => ensure!(
                factory.create2_from_code(salt, &deployment) == address,
                "that factory and salt do not give {address} with our constructor, and another may \
                 have stored a key that forges batches: check all three"
            ),
        }
        Ok(contract)
    }

    /// Checks that the transaction which created it is our deployment, but for the compiler's note.
    async fn check_creation(
        &self,
        given: Option<u64>,
        ours: &[u8],
        note: Range<usize>,
    ) -> Result<()> {
        let (endpoint, address) = (self.endpoint, self.address);
        let block = match given {
            Some(block) => block,
            None => first_block_with_code(endpoint, address, self.block.number.to()).await,
        };
        let input = creating_input(endpoint, address, block).await?.with_context(|| {
            format!(
                "cannot find the transaction that created {address}, which is not in block {block}: \
                 give the number of its block with --created-in. A block explorer shows it. If another \
                 contract created it, give --factory and --salt"
            )
        })?;
        ensure!(
            is_same_but_for(note, ours, &input),
            "the contract at {address} was created by another constructor than ours, which may have \
             stored a key that forges batches: check the address"
        );
        if given.is_none() {
            warn!(
                "give relays --created-in {block}, since most endpoints cannot find an old contract's block"
            );
        }
        Ok(())
    }

    /// Forgets what was posted, unless this block is on the same fork. It may be an earlier one, from a
    /// node that lags.
    pub async fn move_to(&mut self, block: &Block) -> Result<()> {
        let mut both = [self.newest, *block];
        both.sort_by_key(|it| it.number);
        let [older, newer] = both;
        if self.posted.len() <= MOST_REMEMBERED && self.is_ancestor(&older, &newer).await? {
            self.newest = newer;
        } else {
            self.posted.clear();
            self.newest = *block;
        }
        self.searched.clear();
        self.block = *block;
        Ok(())
    }

    /// Whether the parents' hashes show that `older` is `newer` or one of its ancestors. Numbers
    /// cannot show that, since two nodes behind one endpoint may be on different forks.
    async fn is_ancestor(&mut self, older: &Block, newer: &Block) -> Result<bool> {
        let (steps, mut block) = (
            newer.number.saturating_sub(older.number).to::<u64>(),
            *newer,
        );
        if steps > MOST_STEPS {
            return Ok(false);
        }
        for _ in 1..steps {
            let hash = block.parent_hash;
            let parent = match self.searched.get(&hash) {
                Some(known) => Some(*known),
                None => self.endpoint.block(hash).await?,
            };
            let Some(parent) = parent else {
                return Ok(false);
            };
            self.searched.insert(hash, parent);
            block = parent;
        }
        Ok([block.hash, block.parent_hash].contains(&older.hash))
    }

    /// Whether it has no batch for this epoch, and could have one.
    pub async fn lacks(&mut self, epoch: Epoch) -> Result<bool> {
        if epoch < self.first || self.posted.contains(&epoch) {
            return Ok(false);
        }
        let is_posted = self.read(isPostedCall { epoch: epoch.0 }).await?;
        self.posted.extend(is_posted.then_some(epoch));
        Ok(!is_posted)
    }

    /// The transaction that posts a batch.
    pub fn posting(&self, attestation: &Attestation) -> Call {
        let signed = &attestation.statement;
        let next = (signed.successor.as_ref()).map(|it| (it.first_epoch.0, Bytes::from(it.key.0)));
        let (next_epoch, next_key) = next.unwrap_or_default();
        let post = postCall {
            statement: Statement {
                epoch: signed.epoch.0,
                batch: signed.batch.0.into(),
                resultCount: signed.results.count,
                resultRoot: signed.results.root.0.into(),
                nextEpoch: next_epoch,
                nextKey: next_key,
            },
            key: attestation.key.0.into(),
            signature: attestation.signature.0.into(),
        };
        Call {
            to: self.address.into(),
            input: post.abi_encode().into(),
            epoch: Some(signed.epoch),
        }
    }

    async fn read<C: SolCall>(&self, call: C) -> Result<C::Return> {
        let call = json!({ "to": self.address, "data": Bytes::from(call.abi_encode()) });
        let output: Bytes = (self.endpoint.call("eth_call", (call, self.block.by_hash()))).await?;
        let output = C::abi_decode_returns(&output).ok();
        output.with_context(|| format!("this chain has no Tidemark contract at {}", self.address))
    }
}
