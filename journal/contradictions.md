# Where the documents contradicted each other

A review listed every promise in the documents, the help and the checkers, and found 18 places where two disagreed.
The stronger promise stands, unless the sentence itself was mistaken.

| subject | the two claims | outcome |
|---|---|---|
| `status` and `barred` | Its help counts barred validators toward the quorum. The reference wanted a quorum that "can give receipts". | The reference was mistaken. A barred validator signs receipts and batches, and only its own lane is shut. At most f are barred, so clients get receipts from the rest. |
| a full server | It "never turns a new one away", yet closes connections that have queued for 5 s. | The promise stands, and falling short of it is an open bug. |
| a request's wait | It is never overstayed; it is by 400 ms; the outside checker allowed 3 s, and skipped requests that state no wait. | The promise stands, for time in a queue. A request needs a beat and a check of its signatures even if it will not queue at all, and the 400 ms cover those. The checker now allows that and the transit, for every request. |
| "latest" without a quorum | Never; for 3 s; for up to an epoch. The checker allowed 3 s past the cutoff. | No honest server [denies a final batch](freshness.md). One that has lost its quorum answers only while the next batch cannot yet exist, and the checker allows no more. |
| voting after a lost disk | Five epochs, but the checker allowed six. | Five, in both. |
| refusing without a quorum | 1.5 s, but the checker allowed 3 s. | 1.5 s and the transit, in both. |
| who can stop a ceremony | "f operators" cannot, yet one absent newcomer stops a change of committee. | Both hold. The ceremony that makes the coin ends without any f. A seat is another matter: nobody is given one without having signed for it. |
| a tenfold wave | Every timely vote counts, but it was measured so only with fleets and bundles. | The promise stands. The README's figure names its conditions, and gives the 99.999% of lone votes. |
| what an observer answers | "Every read", yet not `/v1/numbers`. | The sentence was mistaken. That answer is a validator's signature, and an observer has no key. It gives the same numbers unsigned. |
| the uplink | 100 Mbit/s, or 200. | 200, on which the wave was measured. It is now stated once. |
| `too_slow` | 10 s, or 10 s for each MiB. | For each MiB, as the code has it. |
