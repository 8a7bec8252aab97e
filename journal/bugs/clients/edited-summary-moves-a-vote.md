# A summary whose timing was edited moves a vote to another epoch

**Status:** fixed.  **Found by:** a newcomer's trial of the light start.

**How it showed.** A summary's `compute_ms` was changed from 24000 to 12000 by hand, and `mesh.json` named that file. `submit` then got a receipt for epoch 2, where the block's was 3, and exited with 0.

**Cause.** An edited genesis has another hash, so nothing signed under it verifies. A summary states the genesis's hash, and nothing tied its other fields to that. Only `--network SUMMARY_HASH` noticed an edit.

**Fix.** A summary's JSON carries its own hash, and no client is made from one whose fields give another. The hash covers the binary encoding, so a byte order mark, other line ends, indentation or order of fields change nothing.
The hashes that people have been given stay the same.

**What is left.** A forger can work the hash out again. Whoever gives you the file is trusted, as the giver of a genesis is, unless you also give `--network`.

**The other files.** Under a genesis whose timing or numbering was edited, the validators refuse the vote's signature. `mesh.json` has only a path and URLs, so it has no say in what is signed.

**Cost.** One hash of a few kilobytes at each start.

**Tests.** `crates/tidemark/tests/operators/edited_files.rs` changes and removes every field in turn. Python has `test_a_summary_whose_timing_was_edited_is_refused`, and TypeScript has a test in `light.test.ts`.
