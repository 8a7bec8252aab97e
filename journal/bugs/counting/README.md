# A result came from only some of the votes

The mesh counted whichever votes had got through, or none although all had. [troubled-epochs.md](../../troubled-epochs.md) has the design that replaced that.

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [One early vote decided a project if an outage began after the epoch's first quarter](early-vote-decides.md) | an independent test of the core |
| [An overload gave projects the hash of a minority](overload-elects-the-minority.md) | an independent test of the core |
| [Liars that withheld their acks chose who voted](withheld-acks-choose-the-voters.md) | an independent test of the core |
| [Votes that were signed 30 s after the cutoff overturned a result](late-lane-flips-a-result.md) | an independent test of the core |
| [One liar could keep void epochs off, in a new network too](liar-keeps-the-old-rule.md) | an independent test of the core |
| [Votes with timely receipts were listed as late](timely-votes-are-called-late.md) | an independent test of the core |
| [An idle mesh with epochs of 150 ms refused half of its votes](short-epochs-refuse-votes.md) | an independent test of the core |
| [Overdue votes counted after the machines had slept, if they woke unevenly](uneven-waking-takes-overdue-votes.md) | an independent test of the core |
| [After a sleep of under a second, a vote that was over 1 s late counted](short-sleep-takes-an-overdue-vote.md) | the simulator |
| [Every audit passed a minority's hash](audit-passes-a-minoritys-hash.md) | a run on separate machines |
| [`audit --other-traffic` passed a batch that lists a stranger](other-traffic-excuses-strangers.md) | a review |
| [A stopped epoch gave early dissenters the result, if most keys had voted](early-votes-pass-for-a-sample.md) | an independent test of troubled epochs, before their release |
| [A mesh that went back from an upgrade counted an outage's epoch](going-back-forgets-an-outage.md) | an independent test of troubled epochs, before their release |
| [One validator completed a long trial alone, and the rest went back without it for good](lone-validator-ends-its-trial.md) | an independent test of troubled epochs, before their release |
| [A stranger's hang-ups passed for strain](hang-ups-pass-for-strain.md) | an independent test of troubled epochs |
| [An overload went unseen if every key sent six votes](six-votes-hide-an-overload.md) | an independent test of troubled epochs |
| [A validator forgot dead gateways in a restart, and missed retired ones for ever](restart-forgets-dead-gateways.md) | an independent test of troubled epochs |
| [Soon after faults or a handover, an epoch that seemed healthy withheld results](withheld-after-a-storm.md) | the simulator |
| [With 8 frozen, a moment without a quorum withheld all of an epoch's results](a-flicker-stops-an-epoch.md) | a run in the field |
| [An outage strained the healthy epoch after it](outage-strains-the-next-epoch.md) | an independent test of the crowd's rules |
| [An outage of all the gateways goes unseen if it lasts under 1.5 s](brief-outage-of-gateways-goes-unseen.md) | an independent test of the core |
| [A far member of a crowd could not leave a validator that held its vote](far-member-cannot-leave-a-holder.md) | an independent test of the crowd's rules |
| [One vote at a validator's own port hides its dead gateways for good](one-direct-vote-hides-dead-gateways.md) | an independent test of the core |
| [Votes that are refused in an epoch's first slice trouble nothing](overload-in-the-first-slice-goes-unseen.md) | an independent test of the core |
| [The pause of every gateway troubled no epoch](paused-gateways-trouble-no-epoch.md) | an independent test of the core |
| [Steady TLS calls passed for strain, although nobody waited](steady-calls-pass-for-strain.md) | an independent test of the core |
