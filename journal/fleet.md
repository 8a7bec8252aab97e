# One object for thousands of keys

**The problem.** A Python program with 2,000 keys took 26 to 128 s to start, and lost 66,000 votes to one restart. It
looked each key and name up by itself, at 537 ms each while the anchor log was paused, and remembered nothing.

**The design** (`client/src/fleet`, and `tidemark submit --keys`):

- **A vote is saved before it is signed,** a block's votes in one transaction. The store holds claims and no signatures
  of its own, so a restart signs again, in whatever bundles then suit. Saving signed bundles would need a second write
  whenever a validator asks for one to be taken apart.
- **A vote's row is its epoch, its submitter's number and its project,** as in a batch. So a replaced key cannot cancel
  its predecessor's vote. The row holds the public key too, and so resuming needs no look-up.
- **Saving waits for no server.** A vote whose key or name has no known number is saved as it was given, in a table of
  its own. One task reads the proved registry for all such votes, again and again until their cutoff.
- **Any client reads the whole registry after 16 look-ups,** at most once in an epoch, and remembers it until a rescue.
  So a program that makes 2,000 submitters, in turn or together, needs no new call. Reading it at the first look-up
  would make every lone snapshotter download every amendment.
- **Each key's votes are one call** of the ordinary client, and [merging](merging.md) joins them. So the fleet has no
  rules of its own for failing over or verifying. It adds one: it calls again until the cutoff, at most 2 s apart. That
  is more than the retry budget allows a lone submitter, and its effect on an overloaded mesh was not measured.
- **Receipts share their parcel's acks** on disk, which with 25 validators are over 1,000 bytes.
- **The store is redb,** which is pure Rust and locks its file. Nothing else was tried. Each commit saves the
  allocator's state, or a start after a crash would read the whole file.
- **Nothing was deleted by default,** [until later](building-on-it.md#a-store-that-stops-growing). Deleting raises a floor below which nothing is signed, so a clock that is set back
  cannot bring a second hash.

[One outbox](fleet-outbox.md) has since changed what is kept, and for how long a vote is sent.

**Measured** once each, with the optimised debug build, on a 32-core machine whose load average was near 200. The devnet
had 4 validators, 6 s epochs and no delays. An amendment had added 2,000 keys and 500 named projects, and each run of
the command was given 6,000 lines. Times are from the start of the process. The client was the trial one of
[that page](merging.md).

| run | first receipt | last receipt | result |
|---|---|---|---|
| a new store | 0.27 s | 0.37 s | 6,000 backed |
| no input, after a run that was killed as it printed `saved`, with no receipt yet | 0.25 s | 0.44 s | 6,000 backed |
| the anchor log paused, three runs | 0.89, 1.50, 0.76 s | 1.00, 1.72, 1.06 s | 6,000 receipted each |

The file grew by about 5 MB for each 6,000 votes. That would be 36 GB a day with 12 s epochs, so such a fleet must
delete. The rows themselves are under half of that.

**Through each client,** once each, on that build and machine with a load average near 100, and such a devnet with 5 s
epochs. Each time is a whole process, from its start until every vote has a receipt.

| | 1 key, 3 votes | 2,000 keys, 6,000 votes |
|---|---|---|
| Rust | 0.27 s | 0.68 s |
| the command | 0.38 s | 0.79 s |
| Python, blocking and asyncio | 0.44, 0.46 s | 1.26, 1.09 s |
| the command, with the anchor log paused | | 1.26 s |
| the same, once amendments came from the server that had just shown a header | | 0.52 s |

With 4 validators, 12 s epochs and 10,000 other submissions a second, 6,000 votes took 1.14 s by the command, 0.96 s with
the log paused, and 1.37 s from Python. One key took 0.81 s there, probably to read the larger genesis. Two runs were
killed in mid-send, and all 36,000 votes of the six epochs were backed.

The one run with 25 validators missed the goal. The load average was 230, and a batch listed 38,570 of about 126,000
submissions. Receipts took 10 to 17 s, and of 36,000 votes, 16% were late and 4% in no batch. It wants a quiet machine.

**A child of `fork()` closes its copy of the store.** Otherwise a Python worker that outlived its killed parent kept the
lock, and the next run could not resume.

**The first design looked names up before it saved.** Its fault test failed: with no quorum and the anchor log paused,
lines that named their project were refused. By reading, the search for the newest header waited 8 s for the paused
servers, since the others could not vouch for theirs. After 8 s without news the client no longer ruled out a rescue,
and so doubted the name that it had just learned. A shorter wait would have passed the test, but any longer outage would
still have refused votes whose cutoff was to come, and held up the input meanwhile. So saving moved ahead of the
look-up, and the wait is unchanged. A fleet that is out of touch reads the registry afresh, as a new client would.
