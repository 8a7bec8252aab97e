# Merging a fleet's requests

**The problem.** A request carries about three submissions, and HTTP, its task and its reply were 28 of the 70 µs that
each costs the validator that is asked. Every reply also repeats its parcel's acks. An operator with thousands of keys
need pay neither.

**The choice: merge below failover, not above it.** The obvious design gathers callers into one list, and runs one
failover for it. Then a forged vote needs f + 1 refusals while its neighbours wait, unless failover learns to release
each caller early, and each needs its own key and patience there. That design was not built. In `client/src/merge.rs`
each caller keeps its own failover, and only what goes to one validator at one time is joined. So isolation needs no
code, second tries merge too, and the Python binding has it with no change. The price is that the client still does the
bookkeeping for each caller, and that callers who ask different validators share nothing.

**When to send.** A quiet queue sends at once. A busy one sends when its last request is answered, when 256 submissions
are waiting, or after 20 ms. No other delay was tried.

**Slow votes.** A validator replies only when it has answered the whole request. So the client keeps apart what a
validator is known to hold back: another epoch, a submitter's sixth submission and beyond, and a second try, which may
wait for another lane. It cannot see a first try that some other process has sent to another validator already. Such a
vote can hold up its request until that lane is certified, or until the others hedge.

**Measured** with `bench --workload wave --epochs 2 --rtt data/world-rtt.csv --fleets 0.75 --spread`, three times each
with the collectors' merging off and on in turn. It was the optimised debug build, on a 32-core machine that other work
kept busy. Both sides had a trial client that spreads over its nearest validators and hedges on silence, so these are
not quite today's client's figures. The API's time is that of its threads over the whole run, the audit's reads included.

| mesh | merging | API, processor-seconds | receipt p99, ms | `worst_on_time_share` |
|---|---|---|---|---|
| `--validators 4 --scale 0.25`, load average about 50 | off | 4.3, 4.3, 4.4 | 526, 382, 362 | all |
| | on | 4.0, 3.7, 3.8 | 385, 373, 354 | all |
| `--validators 7 --scale 0.5`, load average about 100, and the load ran late | off | 8.2, 5.2, 5.8 | 6,563, 1,275, 4,920 | 99.84%, all, all |
| | on | 5.2, 5.6, 5.0 | 6,385, 5,699, 4,759 | 99.87%, all, 99.93% |

No run had a violation. So merging saved about 12% of the API's time, where we had hoped for four fifths, and no gain in
the p99 is shown. The starved runs vary too much to say anything, and one pair of them is much worse with merging.

The likely reason, which was not checked, is that requests are still small. A quarter of the submitters are alone, and
even the largest collector here sends one validator only about five calls in 20 ms. In today's benchmark each of a
collector's keys draws its own validator, as each Python submitter does, so with 25 validators they share still less. A
[fleet](fleet.md) keeps to five, and sends a whole block's votes at once. The full-size mesh, the tenfold wave, and the
ration's preference for small requests on a cold connection were not measured.

**Gathering for longer was not adopted.** We tried 20 ms for each 8 requests that a validator had yet to answer, up to 60. In one pair of waves, with four validators on a full machine, a request held
9.3 submissions against 9.7, and the p99 was 1,784 ms against 1,126. The load ran late in both. About two thirds of the requests come from lone clients, whom no merging helps.
