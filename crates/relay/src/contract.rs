//! The calls of `contracts/src/Tidemark.sol`.

use std::ops::Range;

use alloy::primitives::{Address, Bytes, TxKind, hex, keccak256};
use alloy::sol_types::{SolCall, SolValue};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidemark_types::attestation::{self, Attestation, Attesters};
use tidemark_types::{Epoch, Genesis};
use tracing::warn;

use crate::endpoint::{Block, Endpoint};
use crate::origin::{Creation, Origin, creating_input, first_block_with_code};
use crate::wallet::Call;

/// What `contracts/build.js` compiles. It is committed, so that building the relay needs no `solc`.
const BYTECODE: &str = include_str!("Tidemark.hex");
const SURVEY: &str = include_str!("Survey.hex");
/// The compiler ends the code with a note of its version and the source's hash, which is never run.
const METADATA_BYTES: usize = 53;
/// The most epochs in one survey. That takes under two million gas, which any endpoint allows a call.
pub const MOST_SURVEYED: usize = 500;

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

/// A contract that is known to be genuine.
pub struct Contract<'a> {
    endpoint: &'a Endpoint,
    address: Address,
    /// The first epoch of the key with which it was deployed.
    first: Epoch,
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
            first: Epoch(0),
            endpoint,
            address,
        };
        ensure!(
            contract.read(&block, GENESISCall {}).await? == eras.hash().0,
            "the contract at {address} is another network's"
        );
        let key = contract.read(&block, FIRST_KEYCall {}).await?;
        let era = eras.eras().iter().find(|era| {
            Attesters::of(&era.membership).is_ok_and(|it| keccak256(it.key().0) == key)
        });
        let foreign =
            || format!("the contract at {address} trusts a key that is not this network's");
        let era = era.with_context(foreign)?;
        contract.first = era.first_epoch;

        let (latest, block) = (block.number.to(), block.by_hash());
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
            Creation::Somewhere => {
                let block = first_block_with_code(endpoint, address, latest).await;
                contract.check_creation(block, &deployment, note).await?;
                warn!(
                    "give relays --created-in {block}, since most endpoints cannot find an old contract's block"
                );
            }
            Creation::InBlock(it) => contract.check_creation(it, &deployment, note).await?,
            Creation::ByFactory(factory, salt) => ensure!(
                factory.create2_from_code(salt, &deployment) == address,
                "that factory and salt do not give {address} with our constructor, and another may \
                 have stored a key that forges batches: check all three"
            ),
        }
        Ok(contract)
    }

    /// Checks that the transaction which created it is our deployment, but for the compiler's note.
    async fn check_creation(&self, block: u64, ours: &[u8], note: Range<usize>) -> Result<()> {
        let (endpoint, address) = (self.endpoint, self.address);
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
        Ok(())
    }

    /// Those of the batches that it lacks in this block, and could have.
    pub async fn lacking(
        &self,
        block: &Block,
        statements: impl Iterator<Item = attestation::Statement>,
    ) -> Result<Vec<attestation::Statement>> {
        let statements = Vec::from_iter(statements.filter(|it| it.epoch >= self.first));
        let mut lacking = Vec::new();
        for some in statements.chunks(MOST_SURVEYED) {
            let epochs = Vec::from_iter(some.iter().map(|it| it.epoch.0));
            let arguments = (self.address, epochs).abi_encode_params();
            let survey = Bytes::from([hex::decode(SURVEY.trim())?, arguments].concat());
            let trial = (json!({ "data": survey }), block.by_hash());
            let posted: Bytes = self.endpoint.call("eth_call", trial).await?;
            ensure!(
                posted.len() == some.len(),
                "the endpoint does not say which epochs are posted"
            );
            let answers = some.iter().zip(posted);
            lacking.extend(answers.filter(|it| it.1 == 0).map(|it| it.0.clone()));
        }
        Ok(lacking)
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

    async fn read<C: SolCall>(&self, block: &Block, call: C) -> Result<C::Return> {
        let call = json!({ "to": self.address, "data": Bytes::from(call.abi_encode()) });
        let output: Bytes = (self.endpoint.call("eth_call", (call, block.by_hash()))).await?;
        let output = C::abi_decode_returns(&output).ok();
        output.with_context(|| format!("this chain has no Tidemark contract at {}", self.address))
    }
}
