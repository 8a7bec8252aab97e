# The anchor log keeps spare handovers beside its genesis

**Problem.** A log that lost its data folder knew only the founders. Whoever had their retired keys could
[fill or stop it](bugs/handovers/retired-keys-answer-the-roll-call.md), unless the operator gave `--handovers`. That file had to be saved by hand
after every change, and [an old one did harm](bugs/rescues/old-handovers-let-in-replaced-batches.md). A validator has no such trouble, since its key folder outlasts its data.

**Decision.** Before the log shows anyone a new era, it syncs that handover or rescue to `network-1a2b3c4d.handovers/era-N.json`, beside its genesis.
At each start it joins these *spares* with its data folder's handovers, and each mends the other. There is no setting.

The choices below were made by reasoning, and none was timed. The cost is two more syncs for each handover, and one check of its signatures at each start.

| where | verdict |
|---|---|
| beside the data folder | Often the same disk. It is the second choice, for a genesis in a read-only folder. Both places are always read. |
| beside the settings | There may be no settings file, and the place would then move with the working directory. |
| in a folder that a new setting names | It still needs a default, and the operator already chooses where the genesis lies. |
| **beside the genesis** | It is the one file that every log has, and that must survive the data folder anyway. |

| how | verdict |
|---|---|
| a second locked folder, with an archive | Two logs that share a genesis file would lock each other out. Naming it after the data folder would lose it when a new disk has a new path. |
| **one file for each era, in a folder named after the network** | It needs no lock, and a backup that is copied over it takes nothing away. Each file is what `/v1/handovers` gives, so its signatures show damage. |

**Spares say who may answer the roll call, and never replace it.** They may be from a snapshot too.

**A log that can write in neither place warns, and runs without them.** That is so under the earlier systemd unit, and an upgrade must not stop it.
Once the folder has been found writable, a failed write stops the log, as on its data disk.
So does a folder of spares that is there but cannot be read, as after a change of user. At first the log took that for no spares at all.

**A wrong guess.** We expected the spares to be pure gain. But a log that remembers a handover refused any rescue from before it, so
[a rare bug](bugs/rescues/rescue-cannot-give-up-a-handover.md) became the default after the loss of every data folder. That had to be fixed with them.

**Tests.** `crates/anchor/tests/anchor_log/spares.rs`.
