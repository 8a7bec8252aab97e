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

## A hostile review

The contract and the attestations were read again by one who had written neither, against each way in which they could give a wrong answer, stop, or be made to work for a stranger.

| finding | answer | test |
|---|---|---|
| Each request for a handover's attestation decoded two whole coins, with a subgroup check for each of 34 points, although the route claimed to do no such work. A stranger could repeat it. | A coin is read once, in `Attesters::of`. That replaced the node's own cache, which `Statement::of` went around. A request now decompresses one point of G1. | `a_coin_is_read_only_once` |
| A retired share was never erased if one batch of its era could not be fetched, or if the URLs in `directory` did not answer. There was only a warning. Before attestations it went within seconds, and a quorum of such shares can forge a batch. | After a day it waits only for its own share of the handover. The day is of the process's running, since by the epochs a validator that had slept would erase before it had signed. | Gone, since [that limit lost attestations](bugs/handovers/handover-attestation-lost.md). |
| A share that had once been released for erasure never signed again, even if a later council took its coin back. | Each round says afresh which may go. | `a_share_is_erased_only_once_it_is_finished` |
| With `directory` unset, which is its default, no server ever made an attestation. And a result's proof was packed from one. | The relay combines shares itself, by the same code as a server. `packProof` takes the batch's hash and header. | `devnet.test.js`, after its rescue |
| The guide let a leaver stop as soon as the next era was anchored. If more than *f* did so before their shares were copied, the contract would be stuck for good. | The guide now says to wait for the last batch's attestation, and `amend submit` for the share's erasure. | `a_real_mesh_attests_to_every_batch_although_f_lie_and_then_all_leave` |
| Two parts of the test run started the same mesh in the same folder, and one could read the contract's cases while the other wrote them. | The contract's tests start a devnet of their own, and the cases are written whole. | |

Three findings stand, as limits:

- **An absence between two pages can cost over 100,000 gas** with many more than 20,000 results: 113,370 with a million, where a result costs 69,970. That is all calldata, and the page of 16 is part of the signed format.
- **A council that goes back to a retired coin** overwrites that key's range of epochs. We first meant to keep a list of ranges for each key. That is not enough: anyone could post the key's second
  handover before its first, and shut out the era between. A statement would have to name its key's first epoch. But validators erase a coin's shares at the next era's first batch, so such a council could hardly vote.
- **Epochs that can never be attested,** such as those of a key that was erased under an older release, are asked for again for ever: one page from each validator every 2 s. That has since [been slowed](bugs/handovers/unattestable-epochs-are-polled.md).

These attacks failed:

| attack | why | test |
|---|---|---|
| A forged, altered or replayed batch, or another network's | The signature covers the genesis and every field. The precompile refuses points outside the group. | `posting.test.js` |
| A batch of the wrong era, or a second handover by one key | Each key has a range of epochs, which its first handover closes. | the same |
| A false absence, by distant pages, a false index or count, or a node passed off as a leaf | The count is in the stored hash, two pages are neighbours by construction, and leaves have a prefix. | `reading.test.js` |
| Bad shares, or a good one under another's number | The whole is verified before it is kept. | `a_quorum_of_good_shares_combines_among_8_bad_ones_in_either_order` |
| A retired committee's shares under the next key | They fail as any bad share does. | `a_share_of_a_retired_coin_counts_for_nothing_under_the_next` |
| Shares lost in a restart | They are synced, and a damaged slot is signed again. | `a_long_backlog_is_signed_…` |
| A rescue that replaces a final batch | It was not anchored, so nobody signed it. | `devnet.test.js` |
| Learning a coin from a share | The signed bytes begin with the tag's length, which is 23 here and 16 for a coin, and no request chooses any of them. | the vectors pin those bytes |

The test of a real mesh has 4 validators. It was also run once with 25, of which 8 lied, and epochs of 4 s. It passed in 47 s, through a handover of every seat. The lag was not measured
with and without attestations: nothing is signed until the batch is anchored.

## A second review

Another reader went through the contract, the shares and the relay, by reading alone. No way was found to post a forged, replayed or wrong-era batch, or to prove a false result or absence.

| finding | answer | test |
|---|---|---|
| `--delay` counted from the start of a batch's epoch, and the batch is made at its end. So a standby with `--delay 1` raced for every batch, and paid for each race that it lost. | It counts from the end. | `a_standby_leaves_a_batch_alone_for_its_whole_delay` |
| The guide checked a stranger's contract by `GENESIS()` and `FIRST_KEY()`, which a copy with a back door answers too. | It says to check the source as well. The relay still does not, since that would tie it to one compiler's output. | |

| attack that failed | why |
|---|---|
| Getting a handover attested without its successor, and posting that first, so that the contract is stuck | `Statement::of` fails until the handover has been followed, so each batch has one statement. |
| A signature or a key at infinity | The pairing is then 1 only if both are. The first key is checked, and a later one is signed. |
| A page that runs past the end of the proof, into other calldata | Its end is checked before it is hashed, and the siblings must be used up exactly. |
| Too little gas, so that a precompile fails | Every failure reverts. None reads as a result. |

The dearest absence stays over 100,000 gas with a million results. Two whole pages must be hashed, and under EIP-7623 their bytes are the whole cost, so only another signed format would lower it.
