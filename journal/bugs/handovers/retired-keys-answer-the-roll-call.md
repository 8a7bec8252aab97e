# A retired committee's keys can answer an empty anchor log's roll call before any validator does

**Status:** fixed for an emptied log.  **Found by:** a review.

**How it showed.** The log starts on an empty folder, without `--handovers`. Someone with a quorum of the founders' keys answers its
roll call first, and says that there was never a handover. The log is then ready, and takes his batches.

**Cause.** The log cannot tell two networks apart. In one the founders are in office, and answer truthfully. In the other they have retired, the
forger sends the same bytes with their keys, and the real validators' messages are delayed. In the first the log must anchor their batches, so it does in the second.
The folder need not be empty. The same holds for a backup from before the handover.

**Fix.** The log keeps [spare handovers](../../spare-handovers.md) apart from its data folder. A lost or old data folder then needs no option.
A log that has lost the spares too [counts no answer](../../copies.md) until its operator runs `tidemark vouch`, or gives it `--handovers`.

**The limit.** A log can still be fooled if nothing that it holds shows the handover: it has rolled back both folders, or it was down or cut off
from before the handover until the keys leaked.

**Why no fix is possible for that.** Such a log has the same bytes on its disks in both networks above, and receives the same messages.
The difference has to come from outside its disks and the network, and only the operator is left.

- [Keys for each era](../../what-cannot-be-known.md#readers) would make a leak less likely, but a quorum can keep those too.
- A wait only makes the forger cut the validators off for that long.
- The log could ask the validators itself, but it knows only the founders' addresses and keys.
- To close it for every folder, the operator would have to vouch at every start and after every partition. A log that is killed and restarted
  would then anchor nothing until a person came, though the whole mesh is well.

It takes a quorum of one committee's keys, which is beyond the f that [the promises allow for](../../../docs/promises.md).

**What was tried.** [One honest answer](retired-keys-fill-the-log.md) now keeps the founders from being counted, and rival
handovers stop the log with an error. A log that starts with the handover, on its disk or from `--handovers`, takes nothing from the forger, even if
[it is a snapshot](snapshot-of-the-log-takes-forged-last-batches.md), unless the new committee has yet to begin or its operator has vouched in error.

An earlier attempt had every empty log refuse to start without `--handovers`. We dropped it because each new network needed the flag, and because a log that was only cut off
was still fooled. The second was no reason to leave the emptied log open. Now the founders give the word for a new network.

**Cost.** A log that has lost both folders anchors nothing until a person comes. The mesh goes on meanwhile.

**Test.** `retired_keys_neither_fill_nor_stop_a_log_whose_data_folder_is_lost_or_old`, in `crates/anchor/tests/anchor_log/retired.rs`. Beside it,
`retired_keys_that_answer_an_empty_logs_roll_call_first_plant_nothing` has lost both folders. `nor_do_they_in_a_log_that_has_heard_of_no_handover` shows the limit, and is expected to fail.
