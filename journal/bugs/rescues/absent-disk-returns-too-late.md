# Submissions that only an absent operator's disk held were never listed if it returned after their window

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** Three operators lost their disks, and rescued the mesh `--without-the-rest`. The fourth came back more than
`late_window` epochs after the mesh had stopped, which is 48 s by default. The submissions that only its disk held were never listed.

**Cause.** A claim could be listed only in its own epoch and the `late_window` epochs after it. Those batches were final by then.

**What was tried.** A first attempt suspended the window for lanes, and had the ledger keep the batches that listed such a claim. Released readers still proved the
claim `absent`, so a lost vote became a wrong answer. And validators that delete old batches forgot the listing at a restart, and listed it twice.

**Fix.** Such votes are [redeemed](../../redeeming.md): any later batch may list them as late, once. They still miss their receipts' deadline, and count for nothing.

**Cost.** See that page.

**Test.** `and_also_if_that_disk_returns_after_its_window`, in `crates/protocol/tests/eras/aftermath.rs`, and those in `redemptions.rs` beside it.
