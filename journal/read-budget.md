# One memory budget for everything that a client can hold

## The problem

A review took a validator past 6 GB with 1,500 requests for one entry of old batches, and left another at 925 MB with
stalled connections followed by heavy readers. The budget in [hostile-clients.md](hostile-clients.md) had three holes.
A request kept its expanded batch while it waited for a second turn. Connections themselves were counted, but their
memory was not. And the allocator kept whatever it had once been given.

## What was built

- **No request holds a batch while it waits.** It waits first, and is then lent the batch while its reply is written.
- **Connections are charged too**, at the worst that their bytes could have done inside the HTTP library. Receipts
  excuse a submitter's bytes, so about 11,000 submitters fit ([too few](outcomes.md#measured): they are no longer charged). Eviction goes by bytes times age.
- **Readers take turns** by connection and then by address, in three queues in a row.
- **A flood is not read** while its dropped connections still hold memory, while it takes no replies, or while 256
  requests wait to start.
- **jemalloc, which gives freed pages back after 200 ms.**

Counting real allocations for each connection would be exact, but it needs an allocator with unsafe code of our own,
and memory changes hands between threads all the time. It was not built.

## Measured

`crates/tidemark/tests/readers` plays 15 attacks one after another, and then together, against one of four real validators with
batches of 120,000 entries, and then against the anchor log. These are single runs in the test profile, on a machine that
was loaded by other work. The figure is the validator's greatest growth.

| allocator | budget | growth |
|---|---|---|
| glibc | 240 MiB | 544 MB, and it rose from one attack to the next |
| jemalloc, keeping pages for 10 s (its default) | 240 MiB | 718 MB |
| the same, for 1 s | 240 MiB | 473 MB |
| the same, not at all | 240 MiB | 345 MB |
| the same, for 1 s, in two arenas | 140 MiB | 322 MB |
| **the same, for 200 ms**, charging more for compressed headers | **140 MiB** | **274, 224 and 253 MB** |

In the last of those runs the validator was back within 33 MB of its start after 5 s. An honest client waited up to 0.9 s for
a receipt and 3.0 s for an old batch. The anchor log grew by 296 MB, and was back within 47 MB after 7 s. Those are
narrow margins. The review's own 1,500 requests, against a validator under a light load, cost 5 MB and were all answered.

Three changes then gave the wait much room, and the memory a little. In three runs after those, the greatest growth was 243, 283 and 271 MB, and the longest wait 0.8 s. Just
before, the same machine had shown 296 MB and 1.7 s. One arena for all threads was tried first, and gave 317 MB, which fails the test.

- A request that waits for a reader's thread is charged 2 kB more. Without this the growth was 282 MB.
- A connection that earns no receipts is charged 30 kB and not 20. We had measured the pages that a new connection touches, but
  when connections come and go, it is given pages that others have touched. So about 4,700 idle readers fit, and not 7,000.
- A reader with one request waits for one turn of all the busy addresses together, and not one of each. In a flood a turn is
  slow to start, because its task waits behind thousands of others.

Keeping no pages at all makes a system call for each large buffer that is freed, in the protocol too, so it was not chosen.
Even 200 ms [cost 8% of the processor time](cost.md) at first.

### A narrow margin, again

These are the peaks of later runs, in MB, several at once on a full machine. Some ended before the anchor log's turn, since an honest client was refused or waited over 3 s.

| program | pages are kept for 200 ms | for 50 ms |
|---|---|---|
| `11031d5` | 258, 224, 248, 213, 265 | 265, 247, 247 |
| [requests run in their connections' tasks](request-cost.md#the-server) | 257, 239, 253, 239, 280, 241 | |
| and replies share buffers, and bodies over 96 kB get pages of their own | 188, 284, 257 | **227, 229**, and 218 with [fit](page-faults.md) |

The 257 and the 280 in the second row came just after the flood of large bodies, so we took them to be its freed pages. *Wrong guess:* that moving those bodies off the heap would be enough.
That peak went, but the one with all attacks together rose, perhaps because fresh pages cannot reuse freed ones. **So freed pages now go back after 50 ms.** In one pair of waves that cost a fifth more page faults
(377 against 312 for 1,000 submissions) and 1% more time, which is within the noise. The receipt p99 was 2,263 ms against 1,587, with the load running late in both.

## Wrong guesses

- **That a better allocator would be enough.** With its defaults jemalloc was worse than glibc at the peak.
- **That yielding lets all other tasks run.** On a runtime with several threads it comes back after some tens of
  tasks. One turn at a socket can start 170, so a flood of `/metrics` built a queue that held a receipt for 4.3 s.
  Turns now wait for the queue, and reports take turns like other reads.
- **That pausing everyone until memory is freed is fair.** The flood took each bit of room first, and an honest
  reader of the anchor log waited 7.7 s. Addresses that hold little now have a margin. Giving it to all that had lost
  nothing in the last eviction was not enough (3.1 s), since the flood came from four addresses.

## Left open

The charges are estimates, and only the test shows that they suffice; a new version of the HTTP library could move them.
A registered submitter can hide some memory behind its receipts, about a kilobyte of input for each. Batches are outside
the budget: up to four old ones are expanded at a time, which is little at this load and grows with it. A flood of new
connections still delays receipts at its target by some hundreds of milliseconds. Clients behind one address, as behind a
proxy, are kept apart only by connection.
