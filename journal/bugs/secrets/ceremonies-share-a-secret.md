# Two keys, or two proposals, could share the files of one ceremony

**Status:** fixed.  **Found by:** a review, and a tester on real processes.

**How it showed.** A proposer found a second proposal whose hash began like the first's. `join` then failed with "holds another proposal". Two keys in one folder
sent the same card, and the first to finish erased the secret that the second needed.

**Cause.** The files were named by eight digits of the proposal's hash alone.

**Fix.** The secret and the record of the endorsement are named by the whole hash and the key. The public folder takes the whole hash if its short name is taken.

**Cost.** Longer names. Files with the short ones are still read, so finish a ceremony with this release once it has taken part.

**Test.** `crates/tidemark/tests/ceremonies/used_folders.rs`.
