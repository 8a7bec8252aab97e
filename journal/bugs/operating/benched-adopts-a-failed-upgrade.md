# A validator without a seat completed an upgrade that found no quorum

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A benched validator logged "the upgrade is complete" and raised its folder's format, while the others went back.

**Cause.** Such a process fetches batches over HTTP, whichever program made them, and took any batch as proof.

**Fix.** It asks the validators, and counts a batch only while *f* + 1 of them vote in its formats and have no switch ahead.

**Cost.** It may settle four epochs after the others. If it knows too few of their URLs, it alternates between the two programs until it has a seat.

**Test.** `a_validator_without_a_seat_upgrades_only_if_those_who_vote_do`, in `crates/tidemark/tests/upgrades/mishaps.rs`.
