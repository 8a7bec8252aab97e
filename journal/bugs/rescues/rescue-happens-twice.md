# One rescue could happen twice

**Status:** fixed for copies of files.  **Found by:** a review.

**How it showed.** The log and a quorum's key folders went back to before a rescue. It was signed again, and an epoch had two batches that both verified.

**Cause.** The restored signers told the restored log that it lacked nothing, and then counted as witnesses that no later batch existed.

**Fix.** [A copy](../../copies.md) does neither. `rescue sign` refuses, and says what to bring back. Only `--give-up-before` goes on regardless.
If a server in reach proves the first rescue, [it refuses even then](rescue-repeated-beside-its-proof.md).

**Cost.** After a restore of everything, each signer must give that flag.

**The limit.** Block snapshots of all of them [see what they did the first time](../../what-cannot-be-known.md#restored-machines). Take new ones after a rescue.

**Test.** `a_network_that_is_restored_whole_goes_on_only_if_its_operators_give_up_what_came_later`, in `crates/tidemark/tests/disks/copies.rs`.
`a_rescue_happens_once_although_the_log_and_every_machine_go_back_to_before_it` shows the limit, and is expected to fail.
