# Journal

One file for each decision: the problem and how we knew, what was tried with its numbers, why one option
won, and our wrong guesses.

| | |
|---|---|
| [job.md](job.md) | what Tidemark is for, and how it is judged |
| [lanes.md](lanes.md) | lanes against flooding, and clients that send to many |
| [streams.md](streams.md) | lanes streamed by cursor, in place of timers that send again |
| [liars-costs.md](liars-costs.md) | one allowance, one verdict and one fetcher, and gluts at the cutoff |
| [rushes.md](rushes.md) | where a rush at the cutoff lost its votes, and how they are counted now |
| [clock.md](clock.md) | closing epochs by a clock that f validators cannot move |
| [receipts.md](receipts.md) | receipts in one round trip |
| [common-subset.md](common-subset.md) | "vote on each" against "pick one" |
| [favourite.md](favourite.md) | who proposes the subset, and what liars can do about it |
| [open-epochs.md](open-epochs.md) | a bounded backlog, gaps, and validators that forget |
| [libraries.md](libraries.md) | what we did not write |
| [storage.md](storage.md) | our own journal against a key-value store |
| [history.md](history.md) | voting before the history is there, keeping less, and observers |
| [readers-and-rescues.md](readers-and-rescues.md) | when a reader asks the anchor log whether a batch was replaced |
| [eras.md](eras.md) | one floor, one follower, a rescue as a new era, and how an era ends |
| [rescue.md](rescue.md) | the commands for a rescue, and keeping the handovers |
| [ceremony.md](ceremony.md) | a coin key with no dealer, and how its secrets end |
| [links.md](links.md) | delays, cuts and processes without root |
| [baseline.md](baseline.md) | the first version that did the job, and its figures |
| [signature-checks.md](signature-checks.md) | everyone checks, against sharing the work |
| [shared-checks.md](shared-checks.md) | checking each signature f + 3 times after all |
| [fill-grace-lead.md](fill-grace-lead.md) | the three settings, and where the cores went |
| [hostile-clients.md](hostile-clients.md) | what a client can make a server hold |
| [read-budget.md](read-budget.md) | one memory budget for readers and connections, and the allocator |
| [outcomes.md](outcomes.md) | one request for all outcomes, binary replies, and refusing at the door |
| [wasted-work.md](wasted-work.md) | what floods and forgeries cost honest clients, and how they are rationed |
| [overload.md](overload.md) | shedding what the mesh cannot take |
| [gate.md](gate.md) | admission by Little's law, and telling a queue from a long link |
| [client-retries.md](client-retries.md) | clients that retry from a budget, and believe only f + 1 |
| [simulation.md](simulation.md) | the simulator, planted bugs and a million seeds |
| [simulated-costs.md](simulated-costs.md) | charging for work and bytes in the simulator, and searching for the worst attack |
| [separate-machines.md](separate-machines.md) | real networks and real power loss |
| [transport.md](transport.md) | QUIC against striped TCP, on paths that lose packets |
| [introductions.md](introductions.md) | finding a validator that missed a handover, and what strangers can cost the peer port |
| [load-generator.md](load-generator.md) | a load that does not get in its own way |
| [reduction.md](reduction.md) | sorting during the epoch, and what is left of the lag |
| [cost.md](cost.md) | slow disks, fair turns, and where the CPU goes |
| [first-use.md](first-use.md) | noticing a stolen key, compressing replies, and a project's history |
| [committee.md](committee.md) | changing the committee: one validator for each era |
| [amendments.md](amendments.md) | how an amendment reaches a batch, how the registry is kept, and what one key can add |
| [bugs.md](bugs.md) | every bug found, and by what |
