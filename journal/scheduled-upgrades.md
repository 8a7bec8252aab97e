# Scheduled upgrades

A release with a new peers' format used to stop the mesh from the ninth operator's restart to the seventeenth's. Now each operator runs
`tidemark upgrade --at EPOCH`, and all validators switch together. The rule is `decide`, in `crates/node/src/upgrade/rule.rs`.

## Decisions

- **Every start asks which program should run, and hands the process to it.** A switch is only a fresh start. The answer follows from the plan and the
  clock, so nothing is written at the switch, and a crash needs no rule of its own. A new program that keeps crashing is replaced when its turn ends.
- **The validator keeps copies of both programs,** since a package replaces the file. They are in the data folder, and their hashes beside the key.
  A hard link by the package would have served no container. A copy at every first start would write gigabytes in our tests, so only the unit asks for that.
- **The switch is an eighth into the epoch,** and not at its start, when the last batch is being agreed. It was a quarter at first, which left clients less time to retry.
- **A validator goes back and forth until it finds a quorum,** and [settles only with every member](reversible-upgrades.md). Going back just once stops the mesh for good if 9 to 16 see the first new batch and the rest don't.
- **Validators don't count who is ready.** Eight may lie about that, so they must be able to go back anyway. Operators count, in `tidemark status`.
- **The tests' second release is the real program, with the names of its formats rewritten in its file.** That needs no second build and no switch.

## Trials

Each had 25 validators, epochs of 6 s, 12 submissions a second and a debug build. Other work kept the load average between 100 and 220 on 32 cores, and
in the one run where that was measured, threads waited for a core up to ten times as long as they ran. So the times are rough.

| who switches | receipts of 144, in each run | longest lag in seconds | |
|---|---|---|---|
| 25 | 144, 144, 144, 144 | 2.8, 1.5, 0.1, 0.5 | Every vote that was sent 3 s before its cutoff was counted. |
| 17, while 8 liars stay | 81, 20, 144, 144, 142 | 8.9, 17.8, 0.6, 0.5, 0.9 | The first two went back. In the fourth, 4 votes of 31 were late. |
| 16 | 73, 85, 129, 112 | 10.0, 6.6, 4.4, 4.8 | They went back. |
| 9, lured by 8 liars | 126, 131, 133, 135 | 4.4, 4.3, 3.4, 4.1 | They went back. |

The first two runs of each had two other meshes beside them. Only the last switched at an eighth. An upgrade between two Debian packages, with a
crash after the installation and another after the switch, was tried by hand, with the unit's user and environment but without its sandbox.

No run broke a promise. The switch of 17 costs about 5 s of processor time in all.

## Wrong guesses

- **That a validator could go back whenever it lacked a quorum after the first epoch.** The 17 had just found each other when one stalled for a moment, and all
  went back. Now one that has found a quorum waits two epochs for a batch.
- **That clients would ride out a failed upgrade.** They spend their retries within the epoch that has no quorum, and are refused.
- **That 17 are enough.** In the second trial one of them was 2.3 s late, three had no quorum in time, and the rest waited their two epochs. So the guide says to wait for all.

## Seventeen who switch, and eight who lie

The test for this is commit `5cfc5a9`. It failed in three more runs of three, at a load average of 160. None went back. The 17 were ready again 2.1, 2.1 and 4.3 s after
the switch, which is before the cutoff, and yet votes were late or had no receipt.

**The lost votes were the client's fault.** A request spends its f + 1 free tries while all restart. Each retry then asked one validator, which was one of the 8 a third of
the time, and the pause doubled. So f faulty validators could defeat every retry. Now each retry is a round of up to f + 1 tries, and one comes about half way to the cutoff.
That holds only for a request that began with its whole credit and does not believe the mesh busy, so a long outage costs more only in its first epoch.

In the client's model of the mesh, 200 lone clients each vote at the start of an epoch of 12 s, and 8 validators never return:

| the 17 are back after | late or lost, before | now | validators asked for each vote, before | now |
|---|---|---|---|---|
| 2 s | 8 | 0 | 11 | 15 |
| 5 s | 46 | 0 | 12 | 27 |
| 9 s | 151 | 0 | 12 | 36 |

On real processes the test then passed five runs of five. **That proves little:** the load average had fallen to between 36 and 87, the restart took about 1.3 s, and the same build
with rounds turned off passed four of four. The two upgrades that go back each gave 144 receipts of 144, against 73 to 135 in the trials above, on a busier machine.

**Going back had two causes.** We found the first by reading, and a scripted test shows it. With a bare quorum, one peer that is silent for a moment breaks the contact, so a
validator could help to make two batches, count neither, and go back, leaving 16 who could not. A brief break no longer counts. The second stays: a validator
that takes a whole epoch to start is a ninth fault, and the others are meant to go back then.

So the real test is still not in the suite. It needs each of 17 processes to restart within 5 s, which a busy machine can deny. The suite has the two scripted ones:
`after_a_brief_outage_eight_that_stay_away_cost_no_vote_its_epoch` and `batches_keep_it_although_its_quorum_falters_at_each`.

## All four cases again

Later we ran each once more, two at a time, with the other work mostly at idle priority. All 144 votes had receipts in each.

| who switches | timely votes counted | longest lag | in the suite |
|---|--:|--:|---|
| 25 | 100% | 45 ms | yes |
| 17, while 8 liars stay | 100% | 52 ms | no |
| 16 | 73% | 2.1 s | yes |
| 9, lured by 8 liars | 75% | 1.9 s | yes |

The second then stayed out although it passed, since one slow restart of 17 would fail it. It has since joined the suite as `so_do_17_while_8_liars_stay_behind`, with epochs of 12 s in place of 6. The last two are the cases in which neither format has a quorum, and the pause makes votes late.

`eae16860`, on the branch `attempt/seventeen-at-six-seconds`, gives that test its 6 s again. It passed 10 runs of 10 on a machine with some processor time to spare, with no receipt slower than 2.3 s.
On a saturated one it failed 12 of 15. In those whose logs we read, some restarts took 3 s or more before the new program had even begun, or the 17 met too late for some votes, or not before they were due to go back.
So the suite keeps the default epoch, and its test allows a restart twice the time that the run which first failed did.

## What is left

- The last release's client still retries one validator at a time.
- Most of a restart passes between the new program's start and its first contact with a quorum. We have not found out why.
- The check reads the folder's label, and not its records. Only the label is held back by code. A release that adds a kind of record must itself wait for the label.
- A program that cannot even read the plan cannot hand over. Install the earlier package again.
