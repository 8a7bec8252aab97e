# A relay that stores nothing

## The problem

Someone must post each attestation to [the contract](contract.md), through crashes, reorganisations and stuck transactions, beside other
relays, and over an endpoint whose URL is a secret. Each of those usually gets a mechanism of its own, and a file that can disagree with the chain.

## What to post

| option | why not |
|---|---|
| A cursor in a file, with a depth after which a block counts as safe | A deeper reorganisation loses batches in silence. |
| Find the last `Posted` event | Providers limit `eth_getLogs`, each in its own way. And batches come in any order, so the last says nothing of the rest. |
| Ask `isPosted` for the last N epochs | After a long outage, the batches that were open when it began are already behind N gaps. |
| **Ask `isPosted` for the last N agreed batches, and every change of key** | Chosen. |

A yes is remembered for as long as the block in which it was read is in the chain, which takes at most one call a round to check. So a
reorganisation of any depth is noticed. Only the chosen option was built, here and in the next section.

## Transactions

One transaction at a time would never catch up, since Ethereum's blocks are as long as our epochs. So 16 may wait. Nonces are counted from the latest block. Counting from the pool, as
`alloy`'s fillers do, would queue new transactions behind a stuck one of an earlier run. Every refusal is treated alike: the transaction counts as
waiting, and is outbid after three blocks. So no node's wording is parsed. The balance is checked first, or an empty account would bid itself up to the limit.

Simulating against the pending block would spare the loser of a race its 38,710 gas. But then anyone could hold a relay off, with a transaction that is never mined.

## What it costs to build

`alloy` has the features `consensus`, `eips`, `json-rpc`, `k256`, `sol-types` and `std`. With the relay they add 60 crates. This is `rustc`'s processor time for those, in the profile
of the tests, from one build on a busy machine:

| | seconds |
|---|---|
| with every dependency optimized, as before | 264 |
| **with nine crates behind its macros not optimized** | 113 |
| checking them for `clippy`, besides | 19 |

`alloy`'s provider and HTTP transport are left out. The transport takes `reqwest`, whose errors quote the URL, and whose TLS feature would reach every
test's client. The relay needs eight methods, and sends them with the `hyper` client that we have.

## Wrong guesses

- A round first went on after an error, and reported only its first. One old batch without an attestation would have hidden an empty account, and an empty account cost three calls
  for each batch in each round. Now a chain's error ends the round.
- The devnet was taken to survive a rescue, and did while the anchor log stayed up. With every server down, its display of batches failed, which stopped the chain and the relay too. It now waits.
- The first test of outbidding an earlier run raised the base fee to keep transactions stuck. `anvil` drops those when it mines, so there was nothing to outbid. Tiny blocks did not do either. A higher bidder now fills each block.
- Its second form found a real bug. We took `eth_estimateGas` to use the latest block, but `anvil` tries a call after its pool. So a restarted relay saw its own stuck transaction as
  `AlreadyPosted`, and never outbid it. The block is now named.
- The request's URL was made by printing a `Url`, which drops its password. When printing came to hide a query too, endpoints with a token there failed.

## Planted bugs

Three were planted in one build, and each failed its own test: keeping the answers after a reorganisation, keeping the batches after a rescue, and showing the words of the URL.
