# Submissions that only an absent operator's disk holds are never listed if it returns after their window

**Status:** open.  **Found by:** the outside check.

**How it showed.** Three operators lost their disks, and rescued the mesh `--without-the-rest`. The fourth came back more than
`late_window` epochs after the mesh had stopped, which is 48 s by default. The submissions that only its disk held were never listed.

**Cause.** A claim can be listed only in its own epoch and the `late_window` epochs after it. Those batches are final by then.

**What was tried.** A disk that returns sooner [now has them listed as late](absent-disk-breaks-receipts.md).

The window is our own rule, so `f0897a40`, on the branch `attempt/late-orphans`, suspends it in a new version of the protocol. Any later batch may then list a claim that the
reopened epochs could have carried, and the ledger keeps the batches that list one. A disk that returns after 20 epochs has its vote listed once. But two tests there fail:

1. `and_no_released_verifier_then_answers_wrongly`. The batches of the claim's window still prove it `absent`, and every released reader takes that to mean for good. So the lost vote
   becomes a wrong answer. Honest servers could hold that proof back, but any liar can make it. Only batches that no released reader accepts would prevent it.
2. `nor_do_validators_that_delete_old_batches_list_it_again`. After a restart they have forgotten the listing, and list it twice. In a mixed mesh they would compute other batches than the rest.
   Mending that means that every validator keeps those batches for ever, and fetches them before it votes.

So the choice is between waiting for that disk, and going on without its receipts.

**Cost.** `rescue submit` refuses to go on without every operator, unless it is given `--without-the-rest`. An operator who cannot run
a validator can still sign, which leaves its submissions with the anchor log. Submitters can prove the broken promise with their receipts.

**Test.** `and_also_if_that_disk_returns_after_its_window`, in `crates/protocol/tests/eras/aftermath.rs`, is expected to fail.
