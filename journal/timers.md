# Each crate's timers in one place

## The problem

`node` had 64 timers, each beside the code that used it, and four more in its tests. Five were called `PAUSE`, and four `RETRY`. A relation such as
"a request for outcomes is answered before its connection counts as idle" stood in a comment, or nowhere.

## What we did

`node`, `http` and `anchor` now have a `timers.rs`, as `client` and `protocol` do. Each timer has a name of its own and a reason, and the relations are asserted at compile time.
A script compared every value before and after, and none changed.

We merged a pair only if it had one meaning and one value. There were six: the retry at the anchor log, the time after which a server is out of reach, the poll of an operator's files,
the gap between warnings, the sample of a link's traffic, and the retry time of a refusal.

## What we left

- Polls of 50, 100 and 250 ms could be one. That would change behaviour, and would tie together things that have no reason to change together.
- The log waits 3 s for a roll call that validators look for twice a second. That relation spans two crates, and is only a comment.
- The server's timeouts that an operator can set stay with its other settings, except the one that `node` must stay under.
