# A summary whose timing was edited moves a vote to another epoch

**Status:** fixed.  **Found by:** a newcomer's trial of the light start.

**How it showed.** A summary's `compute_ms` was changed from 24000 to 12000 by hand, and `mesh.json` named that file. `submit` then got a receipt for epoch 2, where the block's was 3, and exited with 0.

**Cause.** An edited genesis has another hash, so nothing signed under it verifies. A summary states the genesis's hash, and nothing tied its other fields to that. Only `--network SUMMARY_HASH` noticed an edit.

**Fix.** A summary's JSON carries its own hash, and no client is made from one whose fields give another. The hash covers the binary encoding, so a byte order mark, other line ends, indentation or order of fields change nothing.
The hashes that people have been given stay the same.

**That was only half a fix.** A forger can work the hash out again, and a later test on real processes did. The vote then counted in the wrong epoch, with exit 0.

**The second fix.** A client that began with a summary's file has to look its key up. It then has f + 1 validators confirm the summary, over the same connections, before it signs anything.
If f + 1 have another, it fetches the genesis, which the summary names by its hash, and that decides. So liars can neither pass a forgery nor refuse a true summary.
The first version also fetched the genesis when the validators were only busy, which a crowd would have turned into an overload.

The other design was for each request to state its timing's hash, and for validators to refuse another. The signature would then exist already, and one liar could pack it. Gateways would have had to keep such requests apart, too.

**What is left.** A summary that was fetched by its own hash is trusted, as a genesis is. So is the timing of a Rust program that gives its own number to `numbered_submitter`.

**The other files.** Under a genesis whose timing or numbering was edited, the validators refuse the vote's signature. `mesh.json` has only a path and URLs, so it has no say in what is signed.

**Cost.** One hash of a few kilobytes at each start, and f + 1 requests of that size before the first vote.

**Tests.** `only_the_genesis_refutes_a_summary_and_f_validators_cannot_confirm_a_forged_one`, and a case of `tests/known/clients-vote-alike.py`. `crates/tidemark/tests/operators/edited_files.rs` changes and removes every field in turn. Python has `test_a_summary_whose_timing_was_edited_is_refused`, and TypeScript has a test in `light.test.ts`.
