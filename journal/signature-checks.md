# Everyone checks every signature, against sharing the work

[Sharing the checks](shared-checks.md) has since reversed this decision.

## The problem

25 validators check 10,000 signatures a second each. That looked like most of the mesh's CPU, and it is on the
receipt's path. Nine checks a submission would do, since f+1 matching verdicts include an honest one.

## Both were built

**Everyone checks.** An ack means valid and stored. A parcel with one forgery is refused whole, after one failed batch.

**Shared** (commit `09f7cce`, in the history but not in the code). An ack means only stored. The f+2 reachable
validators from a lane's owner on check its parcels as they come, and heartbeats say how far each lane is clean. The
rest trust f+1 such verdicts, or check for themselves after a second without them. In the last 500 ms of an epoch
everyone checks, since no verdict would be in time. The reduction checks whatever is left, and skips forgeries one by
one. A held copy stands in for a client's submission only if the signatures are the same bytes.

`quarry`, no delays, no faults:

| | everyone checks | shared |
|---|---|---|
| Xeon with AVX-512, one run of 2 epochs: cores | 7.2 | 6.7 |
| receipt p50, ms | 38 | 36 |
| Zen 3 without AVX-512, three runs of 3 epochs, alternately: cores | 15.5, 15.5, 15.1 | 12.2, 11.7, 12.0 |
| receipt p99, ms | 189, 206, 181 | 184, 171, 188 |
| worst lag, ms | 391, 401, 356 | 362, 303, 305 |

## Why everyone still checks

Sharing saves 22% of the cores without AVX-512, and with it about as much as two runs of one build differ. Against
that, it gives liars a much better weapon.

A receipt must survive a forgery elsewhere in its parcel, so under sharing a bad parcel cannot be refused whole: each
forgery has to be found. That costs 48 µs a signature when all are forged, against 3.4 µs to check a good batch or to
refuse a bad one ([libraries.md](libraries.md)). Liars need no submitter's key to make forgeries, and those who do not
check a lane will ack them. Eight liars who each bring one lead of 12,500 would cost every validator 4.8 s of CPU
between the agreement and the signature, against 0.3 s today. That figure is arithmetic from those two costs; we did
not run the attack. The main number is the worst lag with liars, and cores come after it.

## Wrong guess

That the checks were most of the cost, so that cutting them 2.8 times would nearly halve it. The workers, which also
hash and reduce, are about a third of a validator's CPU. The rest is messages, wake-ups and syncs, which sharing does
not touch: see [fill-grace-lead.md](fill-grace-lead.md).

One part of the idea was kept, because it costs no trust: a copy that is byte for byte one already verified is not
checked again.
