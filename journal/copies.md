# A copy knows that it is a copy

This design lost, and is last in `428e5a6f`. [Explicit moves](moves.md) replaced it.

## The problem

Four validators were backed up with `cp -a`, ran on, and were restored while the anchor log was down. They signed a second batch for an anchored epoch.
With the log restored too, a rescue replaced anchored batches, and nobody had given an overriding flag.

We had called this impossible to cure, since a restore looks like a power cut, after which the mesh must resume. **That was wrong for copies of files.**
A copied file has a new time of birth, which `cp`, `tar` and `rsync` cannot set on Linux. The log already used that for its own folder.

## The design

The key folder has a *stamp*, a file that holds its own inode number and time of birth. If those differ, the folder is a copy.
A copy may be an old backup or an honest move, so it needs someone who is no copy to say which:

- **Peers.** A copy counts toward nobody's start, not even its own. That is the rule for a lost disk, so no message is new.
- **The log.** If it takes batches, and is ready or on its own folder, its last header is the end of all that was anchored. A copy that is level with it counts as intact.

A copy answers no roll call of a log that is a copy or empty, and is no witness of a rescue. So if everything is a copy, everything waits.
The operators then say which it was: `tidemark vouch --moved`, or a rescue with `--give-up-before`.

The log's operator speaks by `tidemark vouch ROLL_CALL`, which puts an empty file of that name in the data folder. It replaces `--trust-folder`,
and the record that the flag was spent. A log that has lost all its files takes nothing without that word.

## What we weighed

None of these was built, except where it says so.

| option | why not |
|---|---|
| Always wait for the log | It would catch block snapshots too. But every power cut would last until the log is back, against promise 5. |
| Stamp with the time of change, as the log does | It would catch a copy that is made in place. But a `chown` changes it, and some container platforms do that at every start. The log can afford a false alarm, since it holds a roll call anyway. |
| Stamp at `init` | A folder that is prepared on one machine and started on another would be a copy. |
| Believe f + 1 peers that serve | This was the first plan. But a validator that was cut off before the backup still serves, and liars say that they do. With f of each, one restored machine would again complete a quorum. `nor_do_they_if_only_f_plus_one_of_them_can_tell` shows f + 1 such peers. |
| Believe any log that takes batches | One that is half refilled takes batches, and would show an old copy to be level. |
| Stamp afresh as soon as the log has answered | Copies that the log has shown to be old would sign again at their next start without it. |
| Give the word over HTTP | It would need a secret, or trust in the loopback address, where a proxy's requests come from too. |
| Know a new network only by the file `new-network` | We wrote this first. The released guide hands the log only `genesis.json`, so every script that follows it would have founded a network whose log takes nothing. |
| Know it only by the clock | An unset clock says 1970, which is before every start. So the clock counts only from a week before the start until five minutes after it, and only if there is no such file, spent or not. |

## What it costs

A validator reads one small file at each start, and writes two at its first. Nothing is added to a vote's path. The log looks for two names five times a second.

A moved validator counts among the f until it hears the log or a quorum of others. So if the log and f others are down, it cannot complete the quorum, where it used to.
With the log up, any number can move, and the scripted mesh makes a batch within two epochs. Moving everything at once takes one command, and so does a log that has lost both its folders.

## Against promise 5

The brief's faults are crashes, pauses, restarts and partitions. None makes a copy, so for those the promise is as it was. A move does make one, and we looked again at two cases.

**A moved validator counts among the f until it is confirmed.** We feared that it could not be confirmed at all if the mesh had gone on during the move, and then lost its quorum, since it is then behind the log.
That was wrong: it fetches the batches while it waits, and the mesh resumes within two epochs (`a_validator_that_fell_behind_while_it_was_moved_completes_a_bare_quorum`). So the pause needs three things at once: a move, f others down, and no log in reach.

No rule can end that pause safely. Compare two meshes of four, in each of which validator 0 is a copy, and hears neither 3 nor the log.

| | validator 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| a move | copied after its last stop | sound | sound | down |
| a restore | copied earlier, and then ran on with 2 and 3 | cut off since the backup | lies, or is a block snapshot | down |

Validator 0 reads the same bytes and gets the same answers in both. If it goes on in the first, it signs a rival of an anchored batch in the second. Its clock cannot tell either, since a move may take as long as a backup lies.
The second mesh has more than f faults, so we could have given it up, and counted up to f copies toward a quorum. We chose the pause, since it ends when the log or any one validator returns, and a rival is for ever.

**Backups after which nothing was anchored look like a move.** Stop every validator and copy them. In one history, start the copies. In another, first let the originals run while the log is out of reach, and destroy them.
The copies and the log hold the same bytes in both, and only a client's receipt knows better. So no server can stop in one and go on in the other.

| what could narrow it | why not |
|---|---|
| The log confirms no copy if it has restarted since its last batch | A cut leaves no such trace, nor does a loss within one epoch of the backup. And a move would pause after a mere restart of the log. |
| More than f copies always need an operator's word | Whoever restores them is asked just what whoever moves them is, and every such move would then pause, though the log is up. |
| Mark the folder at a clean stop | A careful backup is taken at a clean stop too. |

The two cases are one limit, which [the promises](../docs/promises.md#what-is-not-promised) state. Each has a test that is expected to fail.

## What is left

[The limits](../docs/promises.md#what-is-not-promised) are block snapshots, backups from before the stamps, and backups after which nothing was anchored.
A backup of the log's spare handovers, or a fresh copy of `new-network`, says again that the founders are in office.
