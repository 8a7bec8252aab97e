# Honest snapshotters cancelled their own votes

**Status:** fixed.  **Found by:** a review, on real processes.

**How it showed.** The examples took the epoch from the clock. With blocks near the cutoff, a slow snapshotter voted for one block in the next epoch, and
then for the next block in that epoch too. Four of 15 honest votes became conflicts, and two blocks' results moved by an epoch.

**Cause.** An epoch is a property of the block, and the clock says only when the work ended. Nothing remembered what had been signed.

**Fix.** `Client::epoch_at` and `submit --block-time` take the block's time, which by itself keeps a block's votes together. A time before the genesis
or over a day ahead is refused, since it is in the wrong unit. `Submitter::sign` refuses a second hash, which by itself prevents the conflicts, also when
two blocks fall in one epoch. `sign_another` overrules it.

**Options for the memory.** None was measured, since they differ in what they get right.

| option | why not |
|---|---|
| in each `Submitter` | a second `Submitter` of the key goes round it |
| check in `submit`, and leave `sign` infallible | no caller would change, but the second signature would exist, and can be sent by other means |
| a cache of recent claims | it forgets in silence, so a backfill lets a second hash through |
| forget by the clock alone | a clock that is ahead forgets the present, and claims for the far future grow without bound |
| **65,536 claims, and all near the present; refuse what is forgotten** | chosen |

Claims are kept by the submitter's number, as a batch counts them, so a replaced key and its successor share them.

**That was only half a fix,** although this page called it one. The memory was one client's, and each run of `tidemark submit` is a new client. A tester on real
processes ran it with its defaults: four honest votes exited with 0, and all were conflicts.

**The second fix.** The command and Python append each claim to a file for its epoch, in the user's data folder, before they sign it. The first line for a vote wins.
If that cannot be written, nothing is signed.

| option | why not |
|---|---|
| demand the block's time or the epoch | we [do that too](clock-moves-a-vote.md), but two blocks in one epoch still cancel |
| a record beside the key | keys are often on a read-only mount, or in no file, and a key's copy or replacement would go round it |
| a fleet's store | only one process can open it, and each start reads it whole |

**Cost.** A small write for each call, and a sync for each command. A user with no writable home must name a folder in `XDG_DATA_HOME`.

**Limit.** Other machines and other users do not share the record. [TypeScript does](ts-forgets-what-it-signed.md). [A fleet does](fleet-and-submit-cancel-a-vote.md).

**An attempt to break it** got no second hash out of `submit --keys`: not by a project's name beside its number, by a copy of the key's file, after a restart, or with `--keep` at 0 or 1.
Times in milliseconds, with an offset or with no zone were refused.

**Tests.** `crates/client/tests/hostile/signing.rs`, `crates/client/src/signed.rs`, `crates/client/src/signed/shared.rs`, and `crates/tidemark/tests/operators/block_time.rs`.
