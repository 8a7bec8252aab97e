# With their key folders full, validators settled batches that they did not hold

**Status:** fixed.  **Found by:** a review, and then an independent test of suspected bugs.

**How it showed.** The anchor log was down until the key folders had no room, which took 39 hours at the rated load, or less on a small disk. Readers were still given each batch as settled.
The data folders alone were then lost, and the rescue replaced those batches.

**Cause.** A signature on a batch, or on a statement, tells readers that its signer holds the batch before it beside its key. A validator with no room only warned, and went on signing.

**Fix.** Every batch that the protocol hands over is copied. When the file takes as much of its disk as it leaves free, the shell tells the protocol, which then neither votes nor fetches later batches.
The validator is `behind`, and its log, its status, `/readyz` and the alert `TidemarkSeatUntaken` give the cause. It goes on by itself once the log has taken its batches, or the disk has room.
The first version swept only what the archive had seen anchored. A new disk beside a full key folder fetches nothing, so it would have waited for ever. A full file now goes by the log's last header too.
The fixed bound of 1 GiB is gone. [The design](../../held-batches.md#the-bound) has the other options.

**Tests.** `tests/known/full-key-folder-settles-batches.py`, on real processes with small disks. `a_validator_with_no_room_beside_its_key_neither_signs_nor_takes_batches_until_it_has_some`,
in `crates/protocol/tests/eras/holding.rs`. The tests of a full file in `crates/node/src/holding/tests.rs`.

**Cost.** Availability. If over f key folders fill while the log is down, the mesh pauses and gives no receipts. With 2,000 projects, each GB that is free on a key folder's disk lasts 18 hours.
A validator whose key folder's disk is full for other reasons now sits out, and one whose disk fills within a second of a batch stops, as for a full data folder.

**Expected failure.** `receipts_go_on_without_the_log_although_more_than_f_key_folders_are_full` shows what is still open.
