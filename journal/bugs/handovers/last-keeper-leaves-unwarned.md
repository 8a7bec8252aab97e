# The last validator that kept everything left a young network with no warning

**Status:** fixed.  **Found by:** an independent test of the operator's tools.

**How it showed.** All of the new committee set `keep_epochs`, but the network was younger than that. The leaver erased its share, and was not told to keep its data folder.
Its operator discarded the folder, the others deleted their first batches, and nobody had an early receipt's entries.

**Cause.** The leaver judged its successors by the first batch that they kept at that moment.

**Fix.** The status now has `history.keep_epochs`. A member that keeps fewer epochs than the leaver does not count as keeping its batches.

**Test.** `members_that_will_delete_our_batches_do_not_take_them_over`, in `crates/history/src/attesting/rules.rs`.

**Cost.** Such a leaver waits for every member's answer before it erases its share, as it already did in an older network.
