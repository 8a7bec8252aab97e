# A rescue loses batches, and contradicts none

## The problem

A rescue goes on from the anchor log's last batch. If later batches were final and no signer has them, the rescued mesh made other batches for their epochs, which said other things:

- A reopened epoch could publish another hash, and was attested. So [the contract](bugs/rescues/contract-keeps-a-given-up-batch.md) kept whichever batch came first.
- Each later epoch became a plain gap, which says that nobody voted. Its votes were proved `absent`, although they had counted.
- Their receipts were called `REPLACED`, and nothing could redeem them.

We had argued that [any batch which the signers make is a second one](what-cannot-be-known.md#a-rescue-is-a-choice). An audit pointed out what that proves: the loss is forced, but a second *answer* is not.

## The design

Every epoch from the rescue's first until the first that the rescued mesh opens is **given up**. Its header says so, as cause 3 among the four numbers of a [troubled epoch](troubled-epochs.md).
A reopened epoch is marked when it is reduced, and a gap if the header before it is. So the mark follows from the chain, and nobody has to agree on a time.

- No hash stands in such an epoch, and it is not attested. So it applies no change of committee, which the contract could not follow.
- A vote of such an epoch is never `absent`. It is `redeemable`, and any later batch may list it once, as late.
- A receipt that verifies only in the era before the rescue can be posted, and so can a disk's parcels. Fleets and `verify --wait` do that as they did for reopened epochs.
- Of a bundle, redeeming takes what the kept registry allows. That cured [the vote that was lost with its bundle](bugs/rescues/orphan-is-lost-with-its-bundle.md).

## The options

Only the last was built. The others fell to arguments from the code.

| option | what speaks against it |
|---|---|
| Skip those epochs, with no header at all | It is the only way to give such an epoch one hash. But every archive, the anchor log and every follower, released ones included, go by consecutive epochs that name each other. |
| Name the range in the signed rescue | Readers would need no header to know it. But signers draft apart, over hours, and must draft the same bytes. Their clocks differ, their key folders differ by a batch or two, and `--give-up-before` may be any large number. Released clients could not follow such a rescue. |
| Have the anchor log fix the range | It needs new state at the log, which must outlast restarts between the signers, and still a new signed format. |
| Mark epochs only after a last resort | The mesh does not know that it was one. Signers whose key folders are backups do not know either, and a last batch can be lost with no flag at all. |
| **Mark every such header, in every rescue** | An ordinary rescue pays too: see below. |

## What it costs

- The three reopened epochs of every rescue publish no hash. They were already *stopped*, where a hash needs over half of all the network's keys, so only a tiny network loses any.
- A vote that was refused during the outage ends `redeemable`, where it was `absent`. A client of the last release fails to prove that fate, where it would have called it absent.
- The last release's relay reports the reopened epochs as unattested until they leave its backlog. It goes on posting the others.
- An outcome that looks absent, a score and a stopped fleet each read one more header, in a network that has had a rescue.
- The file `listings` gains 16 bytes for each such rescue. The last release cannot read that, and makes the file again.

## What is left

- **The header that stands in has another hash than the lost one.** A checker that compares hashes still sees two for one epoch, and followers are still told to read again from there.
  So replaced batches, and the turns at the log, cannot be deleted. Chains that hold the last release's rescues need them in any case, and a lost handover can leave a committee at work that no rescued header follows.
- **A receipt misses its deadline,** and its vote is listed as late.
- **A vote whose numbers came from a lost amendment** is not redeemed, since those [may be another's by now](bugs/rescues/rescue-undoes-amendments.md). Nor is a receipt of a committee whose handover was lost, which no reader can verify.
- If a whole rescue takes less than an epoch, that epoch is opened afresh and not given up. Its receipts then depend on being sent again within the late window, as a returning disk and a fleet do. That is by reading: in 22 scripted tries the epoch was always given up.
- The marks need digests that name causes. While an upgrade can still be taken back they do not, but signing a rescue ends that.

## Tests

`crates/protocol/tests/eras/given_up.rs`, and `crates/tidemark/tests/disks/given_up.rs` on real processes. The simulator's clients now post the receipts of such epochs too, and both outside checkers demand the mark wherever it is due, and nowhere else.

## What a review found untried

A reviewer who wrote none of this checked the arguments for what is left. These four are costs, and no proofs, so those bugs stay open:

- **A rescue that takes under an epoch.** The first reopened digests could ask for the clock's epoch and one more, which gives that epoch up too. It costs one more epoch of pause.
- **A vote under a number from a lost amendment** could be redeemed once the registrar has given the same key that number again, if its project is in the kept registry.
- **A lost revocation.** Withholding every result until the registrar acts costs only availability, and signers know when they pass `--give-up-before`.
- **Retired shares, once the handover is posted.** The contract could take the old key's signature for a short time after it, and then only links from later batches.
