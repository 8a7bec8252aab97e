# Our own rules cost votes or multiplied work

A defence against overload or liars also met honest waves and slow links. See [the waiting room](../../waiting-room.md).

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [The end of an outage passed for an overload](a-thaw-passes-for-an-overload.md) | the checker, in CI |
| [On very thin links, an overload outlasted itself](overload-on-thin-links-collapses.md) | the simulator |
| [Votes that had left the waiting room had no deadline](bundles-of-six-wait-unseen.md) | a tester on real processes |
| [After one overloaded epoch the mesh stayed collapsed](collapse-outlasts-overload.md) | the simulator |
| [Liars slowed receipts by faking crowds for their clients](faked-crowds.md) | the simulator |
| [Clients that always asked nine validators had each submission delivered over 100 times](fanout-multiplies-copies.md) | a tester on real processes |
| [The first submissions of a client that asked nine validators were sent round many times](first-fanout-multiplies-copies.md) | the simulator |
| [The first wave after a start is slow (not a bug)](first-wave-is-slow.md) | the benchmark |
| [A fleet that fired through one validator was refused although the mesh could carry it](fleet-is-refused-at-one-validator.md) | a tester on real processes |
| [Liars' forks can cost each validator 190 MB and 6 s once a day (not a bug)](forks-cost-memory-once-a-day.md) | a review |
| [400,000 votes a second are too many (not a bug)](forty-times-is-too-much.md) | the benchmark |
| [The gate took a wave before the cutoff for an overload, and refused votes that the mesh could carry](gate-refuses-a-late-wave.md) | a tester on real processes |
| [An idle validator said `busy` on a connection that was opened ahead of time](idle-server-says-busy.md) | a tester on real processes |
| [A key's late votes left no room for its timely one](late-votes-fill-every-lane.md) | a review of [an earlier fix](../clients/late-backlog-displaces-timely-votes.md) |
| [Late votes were taken while timely ones queued](late-votes-ride-along.md) | a tester on real processes |
| [A lying proposer can make single epochs take over 3 s (not a bug)](lying-favourite-slows-an-epoch.md) | the simulator |
| [A few submissions from each of many keys made honest votes late](many-keys-make-votes-late.md) | the simulator |
| [Reads of old batches delayed the newest batch on a stream of one project](old-reads-delay-a-projects-stream.md) | a tester on real processes |
| [An overload came back a few seconds after the flood had gone](overload-comes-back.md) | the project's independent checker |
| [A key that was assigned 2,000 projects could put only 64 claims in a lane](publisher-is-over-quota.md) | a trace with keys like a price publisher's |
| [A full waiting room made parcels slower than the gate had allowed](queue-lengthens-the-flight.md) | a review of the tests |
| [An idle mesh sat on a burst until the cutoff](quiet-lane-sits-on-votes.md) | a tester on real processes, and a review |
| [An idle mesh sat on a burst whose submitters had used their quotas](quiet-lane-without-quota.md) | a review of [an earlier fix](quiet-lane-sits-on-votes.md) |
| [Clients gave up a vote that was refused in a wave, although the mesh was idle seconds later](refused-wave-is-given-up.md) | the simulator |
| [A submitter's second vote waited until the whole room had drained](second-vote-starves.md) | the outside checker, and a tester on real processes |
| [With agreements of 15 s, validators refused votes that they had room for](slow-agreements-lose-votes.md) | the benchmark, and the scenario of such agreements on a loaded machine |
| [On slow disks, part of a late burst was refused](slow-syncs-refuse-a-burst.md) | a tester on real processes |
| [When every link slowed down at once, every validator was busy for a moment](slower-links-look-like-a-queue.md) | the second outside checker, and then the simulator |
| [A new connection's stated wait was forgotten](stated-wait-is-forgotten.md) | a tester on real processes |
| [One short pause made a crowd's votes go round twice, for good](suspect-for-ever.md) | a tester on real processes |
| [A client that asked nine validators without naming them had its first submissions sent round many times](unnamed-crowd-multiplies-copies.md) | the simulator |
| [A vote that was refused in a wave did not come back if a validator was silent, or if all had been asked](vote-does-not-come-back.md) | a review |
| [A request could queue 400 ms past its wait](wait-is-overrun.md) | a review of the documents |
| [A submitter's late votes put its timely one last, and hid its loss](late-votes-set-a-timely-one-aside.md) | reading the code |
| [A thawed validator answered its peers' old calls before their live ones](stale-calls-delay-a-return.md) | a crowd in the field |
| [A forger could push every honest vote off the standby](forger-empties-the-standby.md) | an audit of the known bugs |
| [On a slow validator, a burst of forgeries got honest requests refused](forgeries-pass-for-a-queue.md) | the test of hostile clients |
| [At ten times the size, liars with long tails delay a batch by seconds](gluts-outgrow-the-uplink.md) | the simulator |
| [In a lasting overload, a new client's first vote asks more often than it once did](new-client-asks-too-often.md) | a review of the tests |
| [A partial cut passed for an overload](partial-cut-passes-for-an-overload.md) | an independent check of a record of requests |
| [With syncs of 2 s, votes were refused as `no_quorum`](slowest-syncs-pass-for-no-quorum.md) | a tester on real processes |
