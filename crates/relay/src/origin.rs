//! Finds the transaction that created a contract. The right code proves nothing alone, since another
//! constructor could have stored a second key and then returned that code.

use alloy::primitives::{Address, B256, Bytes, U64};
use anyhow::Result;
use serde::Deserialize;

use crate::endpoint::Endpoint;

/// What a contract is said to have been made from, and where the relay can check that.
#[derive(Clone, Default)]
pub struct Origin {
    /// The bytecode that the operator compiled, if it is not the one that we deploy.
    pub bytecode: Option<Vec<u8>>,
    /// How it was created.
    pub creation: Creation,
}

/// How a contract was created. Either way, its constructor can be checked with no old state.
#[derive(Clone, Copy, Default)]
pub enum Creation {
    /// By a transaction, whose block the relay must look for.
    #[default]
    Somewhere,
    /// By a transaction in this block.
    InBlock(u64),
    /// By this contract's `CREATE2` with this salt, so that its address commits to its constructor.
    ByFactory(Address, B256),
}

#[derive(Debug, Deserialize)]
struct WholeBlock {
    transactions: Vec<Transaction>,
}

#[derive(Debug, Deserialize)]
struct Transaction {
    from: Address,
    to: Option<Address>,
    /// Some chains' own transactions have none.
    nonce: Option<U64>,
    input: Bytes,
}

/// The first block in which the endpoint shows code at an address. Most endpoints keep only recent
/// state, and fail if asked for more, so this may be later than the block that created it.
pub async fn first_block_with_code(endpoint: &Endpoint, address: Address, latest: u64) -> u64 {
    let (mut low, mut high) = (0, latest);
    while low < high {
        let middle = low.midpoint(high);
        let code: Result<Bytes> = endpoint
            .call("eth_getCode", (address, U64::from(middle)))
            .await;
        match code {
            Ok(code) if !code.is_empty() => high = middle,
            _ => low = middle + 1,
        }
    }
    high
}

/// The input of the transaction in a block that created an address, if one did. This needs no state.
pub async fn creating_input(
    endpoint: &Endpoint,
    address: Address,
    block: u64,
) -> Result<Option<Bytes>> {
    let block: Option<WholeBlock> = endpoint
        .call("eth_getBlockByNumber", (U64::from(block), true))
        .await?;
    let creates = |it: &Transaction| {
        it.to.is_none()
            && it
                .nonce
                .is_some_and(|nonce| it.from.create(nonce.to()) == address)
    };
    let mut transactions = block.into_iter().flat_map(|it| it.transactions);
    Ok(transactions.find(creates).map(|it| it.input))
}
