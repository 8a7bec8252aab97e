# Keeping the first hash

## The problem

Two hashes for one submitter, project and epoch cancel each other, and only the client remembered what it had signed. A container with no volume forgot, and so
[cancelled its own vote in silence](bugs/clients/lost-record-cancels-a-vote.md). Only the validators can know. But a second hash is also how a vote is withdrawn, so they cannot just refuse one.

## Options

None was timed, since they differ in what they get right and in how many requests they take.

| design | verdict |
|---|---|
| A second record, beside the key | Keys are often on a read-only mount, and TypeScript is given no path. |
| A client with a new record first asks what the lanes hold | A round trip for each container's vote, and a signed route, since votes are secret until their batch. It misses two machines whose records are both old. |
| Validators refuse every second hash that is not in one bundle with the first | It breaks every released program that withdraws a vote. |
| A request says that it means to cancel nothing, and a validator **refuses** a second hash | This was the plan. But a refusal proves nothing, so the client must hear it from f + 1. It would carry the second hash to nine validators, and any one that lied or lacked the parcel would pack it. |
| **The same flag, but the answer is the first hash's receipt** (kept) | That is proof, so the second hash goes to one validator only. The desk already borrows certificates for repeats, so it takes no new message and no new code of refusal. |

## Details that matter

- **The flag** is a header in a binary request, and a field of the body in `/v1/submission`. Older validators ignore both. A query would be refused by them, and a header would cost a browser a round trip.
  The clients set it for whatever they have signed as a first hash, unless the caller has allowed a second for that vote.
  [Another process may have allowed one](bugs/clients/withdrawn-held-vote-counts.md), so a client that gets another hash's receipt reads the record again.
- **A stolen key learns nothing.** The answer tells how the submitter has voted, so it is given only to a bundle that would otherwise be packed. A key that has been replaced gets none.
- **A liar's forged first hash delays nobody.** It counts only if its parcel is known to be valid, or else its signature is checked on the spot.
- **A liar cannot misuse a true receipt.** The client ignores it if the second hash is meant, or if the receipt's deadline is later than the vote's epoch, since the second hash could then count alone.
- **If the first hash's certificate does not come,** the second is refused as `recovering`. The first may have a receipt already, and packing the second would cancel it.
- **The lanes' index** lists a submitter's first four runs, and puts its other claims in a table by their fingerprints. The first hash of each vote now has the vote's fingerprint, so the table has no more entries than before.

## Cost

No request, round trip or stored byte. A request has one more header, and a validator one more look at the submitter's runs, which for most votes are none. Gateways keep requests with and without the flag apart.

## What is left

The second hash still cancels the first if the validator that gets it lies, runs an earlier release, or does not yet hold the first. The last takes two machines that vote within a moment of each other, or a validator that is behind.
A client cannot prevent that without asking before it signs. `a_lost_record_costs_no_vote_even_at_a_validator_that_lacks_the_first_hash` is expected to fail.
