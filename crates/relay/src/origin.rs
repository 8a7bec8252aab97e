//! Finds the transaction that created a contract. The right code proves nothing alone, since another
//! constructor could have stored a second key and then returned that code.

use alloy::primitives::{Address, B256, Bytes, U64};
use anyhow::Result;
use serde::Deserialize;

use crate::endpoint::Endpoint;

/// How a relay is to know that a contract is genuine.
#[derive(Clone, Copy)]
pub enum Origin {
    /// Our own deployment created it, in this block if the operator knows which.
    Ours(Option<u64>),
    /// The operator compiled and deployed it, and its code has this hash.
    Vouched(B256),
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
