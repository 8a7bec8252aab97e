# Where the documents contradicted each other

A review listed every promise in the documents, the help and the checkers, and found 18 places where two disagreed.
The stronger promise stands, unless the sentence itself was mistaken.

| subject | the two claims | outcome |
|---|---|---|
| anchored batches in a rescue | A rescue keeps them all, yet the contract's guide spoke of one that gives them up. | The promise stands: it keeps all that the log holds. The guide now says that the log must first have lost them. [The contract's part](bugs/rescues/contract-keeps-a-given-up-batch.md) is an open bug. |
| over f lost disks | The mesh stops safely, but for a revived era. An alert tells of rivals in any era. | It stops safely if the disks are lost. If they are restored with their key folders, and the log is out of reach, [rivals can follow in any era](bugs/disks/restored-quorum-signs-again.md). That is an open bug. |
| `status` and `barred` | Its help counts barred validators toward the quorum. The reference wanted a quorum that "can give receipts". | The reference was mistaken. A barred validator signs receipts and batches, and only its own lane is shut. At most f are barred, so clients get receipts from the rest. |
| a full server | It "never turns a new one away", yet closes connections that have queued for 5 s. | Two things were called "full". No lack of room or memory turns a connection away, and the API page now says so. Being closed or refused when the processor cannot keep up falls short of the promise, and is [an open bug](bugs/bounds/many-addresses-keep-out-large-requests.md), which the list of promises no longer excuses. |
| a follower's place | None is evicted "save at an address that holds more", yet an address's only stream can end by lot. | The promise stands, and is marked as broken. Without turns, whoever came first with enough addresses would keep everyone out, so [it and another promise cannot both be kept](bugs/bounds/a-full-server-refuses-followers.md). |
| a request's wait | It is never overstayed; it is by 400 ms; the outside checker allowed 3 s, and skipped requests that state no wait. | The promise stands, and [those 400 ms are gone](bugs/load/wait-is-overrun.md). The checker now allows only for the transit and the closing of a lane, for every request. |
| "latest" without a quorum | Never; for 3 s; for up to an epoch. The checker allowed 3 s past the cutoff. | No honest server [denies a final batch](freshness.md). One that has lost its quorum answers only while the next batch cannot yet exist, and the checker allows no more. |
| voting after a lost disk | Five epochs, but the checker allowed six. | Five, in both. |
| refusing without a quorum | 1.5 s, but the checker allowed 3 s. | 1.5 s and the transit, in both. |
| resuming in two epochs | It is promised with no mark, yet known to fail after a long outage. | The promise stands, and that is [an open bug](bugs/stalls/long-outage-resumes-slowly.md). |
| receipts after a rescue | They resume once the reopened epochs have ended, or once the first is final. | Both are needed, and the guide now says so. |
| who can stop a ceremony | "f operators" cannot, yet one absent newcomer stops a change of committee. | Both hold. The ceremony that makes the coin ends without any f. A seat is another matter: nobody is given one without having signed for it. |
| a tenfold wave | Every timely vote counts, but it was measured so only with fleets and bundles. | The promise stands. The README's figure names its conditions, and gives the 99.999% of lone votes. |
| what an observer answers | "Every read", yet not `/v1/numbers`. | The sentence was mistaken. That answer is a validator's signature, and an observer has no key. It gives the same numbers unsigned. |
| a retired share | It is erased once its epochs are attested, or after a day. The sample settings lacked the `directory` that this needs. | The promise stands. [The day is gone](keeping.md), both guides have leavers run until the erasure, and the sample has `directory`. |
| `recovering` | Such a validator does not vote, yet a new disk does. | [It counts among the f](bugs/history/voting-with-no-holder.md), everywhere. `history.scarce` says that it votes. |
| an unconfirmed validator | It serves batches by number, or says `recovering`. | It serves them unless it may have missed a rescue. The first sentence lacked that exception. |
| whom `verify` trusts | No server, yet the log about rescues. | The help was mistaken, and now names that exception, as the fault model always did. [What a lying log can do](bugs/rescues/log-hides-a-rescue.md) is an open bug. |
| the uplink | 100 Mbit/s, or 200. | 200, on which the wave was measured. It is now stated once. |
| `too_slow` | 10 s, or 10 s for each MiB. | For each MiB, as the code has it. |
| `--trust-folder` | It has the log take batches, or rescues too. | Both, and rescues only on its own folder. The help now says so. |
