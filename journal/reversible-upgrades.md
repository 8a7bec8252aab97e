# An upgrade that can be taken back

Each validator used to adopt the next program, or give it up, for good after one batch. But a bare quorum can make a batch, and anyone can fetch one in either format.
Six bugs came of that guess. The rule is in `crates/node/src/upgrade/rule.rs`.

## Options

| option | why not |
|---|---|
| Agree on the switch in a batch | Eight liars can vote for it and leave. A program that makes no batch cannot agree to go back. |
| Leave when over *f* peers name the other format | Liars can then swap the two halves of a split for ever. |
| Trust a batch with our own digest | Peers keep that digest, and use it after going back. |
| One program speaks both formats | That is best, and would save the votes of a failed switch. It is up to the release that brings the next format. |

## Decisions

- **A validator stays while it has a quorum and the chain grows.** Otherwise the clock decides. The record notes which program is in use, so that a restart costs nothing.
- **It settles only after three batches with every member linked.** So two honest validators cannot settle differently. Each must now [say that it has those links too](bugs/operating/liars-strand-a-few-upgraders.md).
- **Turns last one epoch, within turns of three.** The short ones find a working mesh soon. A quorum that makes no batch holds a validator only until the long turn ends, or liars could keep two groups apart.
- **Turns go by the epoch's number,** so that a latecomer's agree with the others'.
- **Whoever saw every member in the new format tries it again,** at doubling intervals, while a member is missing from the old one. A power cut can fall between one validator's adoption and the next's.

## Wrong guesses

The model in `rule/schedules.rs` found both.

- That a turn need only be as long as a start. A slow validator that once left late was as late for every later turn. Now it skips a turn that it cannot reach.
- That each could double its own wait. They then tried at different times, and never had a quorum. Now the waits end at powers of two.

## Cost

- One absent, benched or lying member keeps the plan open, and the data folder in its old format, until the next upgrade is scheduled or `validator.programs` is deleted.
- While the plan is open, a validator with no quorum restarts every epoch, and a repair can take an epoch longer. A second try of the next program can cost an epoch's pause.

## What is left

- Where the current program is `30db6329` and the peers' formats differ, turns last three epochs, and that program still gives up after one batch. If it does so just after
  another validator has adopted, an operator must run `upgrade --now`. The release after it has the same format between peers, so taking each release in turn avoids this.
- Liars that link with only a few can have those adopt alone. If the rest then lose their quorum and go back, the few wait in the new format until the mesh next needs them.
