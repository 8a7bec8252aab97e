# A proof that a contract can afford

## The problem

Those who use results write contracts, and a final header carries 17 Ed25519 signatures, for which Ethereum has no precompile. It does
have BLS12-381 (EIP-2537), and the coin's key is a BLS key that takes a quorum. The aim was at most 220,000 gas for a batch at any size
of committee, and 100,000 to prove a result.

Figures are whole transactions on `anvil` 1.7.1 under Osaka's rules, built by `solc` 0.8.39. *Computed* ones come from the gas schedule.

## What is signed

| option | why not |
|---|---|
| The batch hash alone, with the header as calldata | The header grows with the committee, and a handover's holds the whole council, with the next key compressed. |
| A short statement under the era's hash, like every other signature of a validator | A rescue changes that hash, so the contract would have to check the rescue's Ed25519 signatures. |
| A short statement with a count of the handovers before it | A handover that only changes a limit would have to be posted, and one more attestation could never be lost. |
| **A short statement under the genesis hash** | Chosen. The contract knows only keys, each with a range of epochs. |

The price of leaving the era out is that a rescue does not void an attestation. So only anchored batches may be signed.

## Posting

The pairing costs 102,900 gas, the transaction 21,000, and the two maps to the curve 11,000. What is left to choose is storage.

| option | batch | handover |
|---|---|---|
| **One word a batch, which hashes its hash, count and root. The key is calldata, and only its hash is stored** | 181,167 | 213,828 |
| A second word, so that the batch hash can be read without a proof | about 203,300, computed | 235,995 |
| The key in eight words of storage, computed | about 194,000 | over 390,000 |

With 4, 25 and 100 validators a batch cost 181,167, 181,167 and 181,143. They differ only in how many bytes happen to be zero.

Points are uncompressed, as the precompiles take them. The pairing is given all the gas that is left, since a fixed allowance would break
a contract with no owner at the next repricing. So a point that is off the curve burns most of its sender's gas before `BadSignature`.

## Reading

A leaf is a page of 16 results, so a proof is large and cheap to check. Under EIP-7623 such a transaction pays 40 gas for each byte that is
not zero, and nothing for its execution. So only a proof's length matters. The worst is an absence between two large subtrees,
which needs two pages whose paths share little. We first took that for the middle of the tree, but with 20,000 results the right half is shallower, and cost only 97,680.

| | 2,000 results | 20,000 |
|---|---|---|
| a result | 58,480 | 63,540 |
| an absence between two pages that are siblings | 82,320 | 87,380 |
| the worst absence | 89,970 | 98,720 |
| the worst absence with a whole path for each page, computed | about 92,500 | about 102,700 |

That is why the proof is packed bytes in which the two paths are merged, and not the API's pages in Solidity's own encoding.

## How the mesh makes attestations

The key needs n − f shares. So if f liars vote but withhold their shares, an attestation needs every honest validator, including one that was
restarting just then. Only the last option below was built.

| option | why not |
|---|---|
| Send a share with each signature on a header | It is on the lag's path, and a rescue could replace the batch. |
| Send shares over the peer links once the batch is anchored | Links and seats end with their era, just when its last shares are due. Lost messages would need a repair of their own in the protocol. |
| Sign on request, and let the asker combine | A stranger decides how much is signed, and when the leavers have erased their keys, whatever nobody asked for is lost. |
| Let the anchor log collect them | Every validator knows its URL, which is a real gain. But its disk may be lost, so validators would have to keep and refill them anyway. |
| **Sign once, store, and let every server pull over HTTP** | Chosen. One loop serves for new batches, restarts, newcomers and lost disks. It needs `directory`. |

We first meant to keep shares only in memory, since the key can make them again, and to put off erasing a key until all its attestations existed. But
then f + 1 validators that never sign one old batch, because they have pruned it, would keep every retired share alive for ever. A share on the
disk is as good as the key, so erasure waits only for our own shares, and for the one attestation without which a contract is stuck.

A liar could make each round check every share of 64 epochs that can never be completed, by repeating others' good shares so that there seemed to be a quorum. So
signers are counted, not shares, and a server's answer is dropped at its first bad share.
