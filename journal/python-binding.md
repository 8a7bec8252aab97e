# Python on the Rust client

## The problem

The Python package had its own failover, transport and verification, so each rule was written twice. The pages named
`python-…` [among the bugs](bugs/clients) show the cost. The package also hung in the child of a `fork()`, which lacks its event loop's thread. It handled
790 submissions a core-second from signing to outcome, where Rust handled 50,000. The goal was 20,000.

## What was built

`crates/python` is a PyO3 extension for the stable ABI. The package around it holds only dataclasses and two ways to wait.
The last release's package, at `81a23fb`, is the other side of this choice. It needed no compiler, and was not tied to Unix.

- **Each client has one Rust thread, which never takes the GIL.** It leaves Rust values, and the thread that waits converts
  them. So it cannot crash an interpreter that is exiting.
- **asyncio is woken through a socket.** Completing a Python future from the Rust thread would need the GIL there.
  A bridging library with one runtime for the process would also lose that runtime in a fork. Neither was measured.
- **Before a fork, each Rust thread stands still between two tasks,** where it holds no lock. The child forgets its parent's
  runtime and connections, and keeps the known eras, the numbers and the memory of what was signed.
- **What comes by the thousand crosses as tuples,** and all else as JSON. Receipts from one parcel share one object for it.

Running Python's tests of lying servers against the Rust client showed rules that only Python had. The Rust client now remembers
a name until a rescue, fetches each amendment once, and believes a refused read only from f + 1 validators in office.

## Measured

`clients/python/benchmark.py` signs, sends, verifies each receipt and proves each outcome, on a devnet with 200 keys and 50 projects.
The figures are submissions for each second of the process's processor time, with Python 3.11 and the extension as `pip` builds it.
Each column is one run on 32 cores that other work kept at a load of about 40 to 55. Every vote was backed.

| calls | 25 validators | 10 validators | 10, with plain paths |
|---|---|---|---|
| blocking, one `send_many` of 10,000 | 23,949 | 21,934 | 20,294 |
| blocking, `submit_many` of 50 for each key in turn | 12,199 | 13,910 | 13,213 |
| blocking, `submit` for each vote in turn | 478 | 662 | 534 |
| asyncio, one `send_many` of 10,000 | 19,421 | 23,751 | 18,937 |
| asyncio, `submit_many` of 50 for all keys at once | 18,996 | 16,720 | 21,542 |
| asyncio, `submit` for 1,000 votes at once | 3,991 | 6,072 | 5,183 |

So calls in bulk are about at the goal, with no margin, and smaller calls miss it. A lone vote pays for a whole request, for
waking two threads, and for checking a quorum's signatures on a parcel that it shares with no other vote of ours.

The last column is today's code, and ran under a profiler. It no longer wraps each hash of a receipt's path so that it prints as hex.
For `submit_many` under asyncio, that cut the garbage collector's time from 10.0 to 2.7 µs a submission. The guess that it would
help every row was wrong: the others differ by no more than the noise. Dataclasses with `slots` made no clear difference to
the time to make a receipt (6.6 to 7.8 µs, against 6.5 to 9.8), and were not kept. Two more runs with 25 validators, at loads
of 180 to 450, gave no figure: in one the mesh answered `busy`, and the other was stopped.

The interpreter takes about a third of the time. Classes written in Rust would save much of that, but `dataclasses.replace`
and its kin would no longer work on receipts. That was not tried.

## Testing it cheaply

maturin chooses other features than the workspace does, and so compiles every dependency again: `pip install` took ten minutes of
processor time. So `test.sh` packs the extension that the workspace has already built, with maturin's metadata, and installs that
wheel outside the checkout. It takes about 70 s, most of it waiting. `pip install` itself was checked by hand.
