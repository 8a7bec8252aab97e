# Running a rescue, and keeping the handovers

[eras.md](eras.md) says why a rescue begins a new era. This page is about the commands, and about what the servers store. The other options
were rejected by argument, and not built.

| question | choice | what else we weighed |
|---|---|---|
| Who drafts the record | Each operator, from the anchor log. Equal logs give equal drafts | One drafter, as for amendments. But signing first anchors what that disk alone holds, which would often make a passed draft stale |
| An operator who signs after the log has taken the rescue | The command is told which rescue it is for, 1 by default, and refuses | Refusing while the mesh looks alive. That needs a timer, and is wrong between the rescue and its first batch. With no guard, the latecomer signs the *next* rescue, and never votes again |
| A liar that races the refill of an empty log | The operator gives the log the saved handovers | Waiting for f + 1 validators' word. The log knows no validator's address, and takes batches from anyone |
| Telling damage to the handovers from a torn append | The archive is sealed after each write | Checking only that the last batch's era is known. We do that too, but it misses a rescue that no batch follows yet, and the log would then take a replaced batch |
| A damaged handover | A validator learns it again. The log stops, and says how to mend it | The log could ask validators, but it is the one that they ask |

The log used to write its copy of a handover before the batch. After a crash between the two it would have named an era whose batch it lacked,
and a rescue would have been drafted on that era. It now writes the batch first, and repeats the copy at each start.

## A rescue as a file

Many of our bugs come from gathering the surviving parcels live, among liars. The operators could instead export their parcels, merge them into one file, and
sign that file's hash with the rescue. The open epochs' batches would then be a function of the file. That would delete the three `survivors.rs`, the deposits, and the side
branches in digests. **We have not built it,** so what follows is from reading the code.

- **The signed record has no place for the hash.** `Rescue` is part of `tidemark/v1`, and released clients refuse one with another field. They could not follow a network through
  a new rescue. So the hash needs a second signature, which the log and the validators check and readers do not.
- **The old code could not simply go.** `validator 3` and `anchor log 3` store deposits. A folder that was upgraded between `rescue sign` and the reopened epochs' batches
  has receipts that only those deposits honour. The changelog says to finish a rescue before upgrading, but such a folder must still open whole.
- **Operators would take two rounds, not one.** Nobody could sign until all had exported, and a late export would make everyone sign again.

It may well be safer. But it is not as much smaller as it looks, and it would replace the most tested part of recovery. It is best done with the next change of the signed format.

## Wrong guesses

- **That an archive ends where the chain does.** A rescue fetches no batches, so a new disk goes on from an epoch far past its archive's end. It then
  called its history complete. Two ported tests found that at once.
