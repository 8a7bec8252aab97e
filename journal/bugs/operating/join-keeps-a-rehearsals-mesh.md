# `join` kept a rehearsal's files, or failed on them at its very end

**Status:** fixed.  **Found by:** a tester on real processes and a review.

**How it showed.** A founder's folder had the `mesh.json` of a rehearsal. `join` said nothing, and had the validator publish it. The genesis of a rehearsal
with the same flags was refused only once the coin was made, when the card's secret tied the operator to that folder.

**Cause.** Any `mesh.json` passed for one that an earlier run had written, and a genesis was compared without its coin.

**Fix.** A founding refuses a `mesh.json` with other URLs before it starts, and any genesis or share before it sends a card. A newcomer is warned of such
a `mesh.json`, and both are warned of addresses in `validator.toml` that are not the proposal's.

**Cost.** A founder who wants other URLs edits `mesh.json` afterwards.

**Test.** `crates/tidemark/tests/ceremonies/used_folders.rs`.
