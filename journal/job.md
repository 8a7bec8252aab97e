# The job, and its targets

Snapshotters wait for a receipt, and consumers wait for the anchored batch. Nothing else that we do is
visible to either. So the **main number** is the lag from an epoch's cutoff to its anchored batch, in the
slowest epochs, with 8 of 25 validators faulty. An average would hide just the epochs that people remember.

Lag is easy to buy dishonestly, so it has guards:

| a way to cheat | the guard |
|---|---|
| close the epoch early | the share of submissions from the last 500 ms that count on time |
| fill parcels for longer | the p99 wait for a receipt |
| let a slow reply slow the load | the load is open-loop, and waits count from the scheduled time |
| drop what is awkward | every run ends in an audit of every receipt |

## What is possible

On `data/world-rtt.csv`, with no CPU or disk time, a receipt needs one round trip to a quorum: 259 ms for the
worst-placed validator, and about 328 with 8 down. Lag needs about five all-to-all steps: 491 ms, and about
766 with 8 down. The closest real system that we know, Powerloom's validator mesh, reported a median of 89
to 97 s, of which 75 s were configured windows, and 2.26% of epochs missed. Its network closed in 2026.

We aimed for a worst lag of 1.25 s with all up and 2 s with 8 faulty, receipts in 350 and 500 ms, and then
for 5 cores across the mesh. [docs/performance.md](../docs/performance.md) has what we reached.

## A wrong guess

We took those five steps for a floor that a real protocol would miss by two or three. It takes exactly five,
and two of them pass through one well-placed validator, which is quicker than all-to-all. See
[common-subset.md](common-subset.md).
