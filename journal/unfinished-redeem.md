# Unfinished: a receipt stays redeemable after a rescue

The commit "Keep a receipt redeemable after a rescue" builds this. It was not merged, because there was no time for the whole check.

## The design

- New rescues are signed under a new tag, which released readers cannot follow. Older rescues keep their bytes.
- A claim that a reopened epoch could have carried has the fate `redeemable`, and never `absent`.
- A validator sends its peers the votes that its disk kept, or that were posted to `/v1/redemptions`. Each checks them, and names up to 2,048 unlisted ones in its digest.
- A batch lists as late what f + 1 of its digests name. Repeats are stopped by the file `listings`, which reducing never reads. A validator without it abstains.

That commit's `journal/redeeming.md` has the options, the wrong guesses and the computed costs.

## What was seen

On four real processes, a disk that returned after its window had its vote listed as late. So had a receipt that `tidemark verify --wait` handed in.
The unit tests of `types`, `protocol` and `node` pass, and so do `eras`, `hostile`, `anchor_log` and `disks`.

**The simulator's sweep of seeds fails.** With 4 validators, in seeds 3336 and 3340, a posted receipt is still not redeemed long after the storm. That breaks the rule which this
change adds. The cause is not known, so find it first. The simulator's other 111 tests pass.

Two more tests failed, and were not run again. TypeScript's list of the vectors' sections lacked `redemptions`, which has been added.
And `a_store_of_the_format_fleet_1_opens_whole` was run from the wrong folder, so it did not find its files.

## What is left

1. Run the whole check. The changes to Python, `tests/checker`, `tests/outside` and `fuzz` have never been run. Other lists of the vectors' sections or of the routes may need the new names.
2. Test what has no test: a fleet's posting, a leaver's posting, posted parcels, a damaged `listings` file, and computing again a batch that redeemed claims. The route and `verify` were tried only by a script that is not kept.
3. Try a released reader against a new rescue. See each new test fail without the change. Have the simulator's liars send petitions.
4. Measure it under load, with 25 validators.
5. Copy listings between validators. Today one that joins or loses its disk later, and has `keep_epochs`, abstains for good.
6. A receipt whose epoch was opened by a replaced batch is not redeemable, so [an orphan can still be lost with its bundle](bugs/rescues/orphan-is-lost-with-its-bundle.md).
7. A slow starter's votes are listed, but still [miss their deadline](bugs/rescues/slow-starter-loses-its-receipts.md). `score` and `/v1/outcomes` do not see a redeemed vote.
