# A few hundred followers who were catching up evicted each other without end

**Status:** fixed.  **Found by:** a tester on real processes. A review had suspected the same of readers of entries.

**How it showed.** 400 followers of the anchor log began 30 epochs back, and read 64 kB a second. In 40 s the log cut about 4,580 streams, among them
those of 20 followers who kept up, and no latecomer got a batch.

**Cause.** Each held its own 500 kB of lines until it had read them, and HTTP/2 could queue 400 kB more. A stream's place allowed for 4 KiB.
Eviction takes whoever has held the most for the longest, which is whoever is nearest to finishing. Old batches and pages of entries were held in the same way.

**Options.** The first three were weighed, and not built.

| option | why not |
|---|---|
| Count 500 kB in the place | Only 240 could catch up at once, and it does nothing for other reads. |
| Reserve each reply's bytes from an allowance, and wait for it | A few dozen clients that stop reading would hold all of it, and keep prompt readers waiting. |
| Share recent lines | It fails once the readers are spread over enough epochs. |
| Treat the reply as a cache, since the archive still has it | Chosen. |

**Fix.** A reader holds one piece of its reply: 16 KiB, or 4 KiB once the budget is half spent. It gets the next when that has been sent. The whole reply is a *spare* copy,
which readers of the same bytes share. Spares use what the connections leave of the budget, and the least read is dropped first. One that is wanted again
is written again in its reader's turn, and checked against its hash. This serves streams, old batches, entries and binary batches, compressed or not.

With the fix, 400 latecomers got 10.8 batches each, and 2,750 got 14.4 in a longer run, with no stream cut. 3,400 are more than the server has places for.
It refused the excess and ended 472 streams, which is about the rate at which addresses take turns.

**Cost.** Each such reply is hashed and copied once more. When slow readers want more different replies than fit, the readers' pool does work again.
Spares may take a sixteenth of the budget on top of it, so that a flood cannot have a reply written again for every piece. A single reply longer than
that, 8.75 MiB, is still held whole. A follower that begins behind has a place 4 KiB larger until it has caught up.

**Tests.** `slow_followers_that_catch_up_do_not_evict_each_other` and the two after it, in `crates/node/src/api/tests/crowds.rs`.
