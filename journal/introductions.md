# Finding a validator that does not know of its era

## The problem

A validator that slept through a handover, or lost its disk, calls only the committee that it knows. That committee's links
have closed. It used to learn better over HTTP, from the anchor log or the URLs in `directory`, which the shipped settings
leave out. With the log down too, a quorum of sound validators could not resume: see
`a_quorum_resumes_without_the_anchor_log_although_one_of_them_slept_through_a_handover`.

## The options

| option | why not, or why |
|---|---|
| require `directory` | It lists the founders, who may all have left. |
| the sleeper asks its old peers | They may all have left too. |
| the present committee calls the sleeper's API | A founder's URL is in no council, and its API may be private. |
| **the present committee calls its peer port** (kept) | They need that address anyway, and they know whom they do not hear. |

So the caller may be a stranger, and the port must take calls from any key. The news needs no trust, since each handover is
signed by the committee before it.

## What a stranger can cost

This was the first design. Since then [peers have sockets of their own](inlets.md), and [strangers' news waits in no line](bugs/bounds/newcomers-wait-behind-strangers.md).

- **Memory.** An introduction stays in one of the 512 slots that unfinished handshakes already had, and holds 128 KiB of news
  at most: 64 MiB in all.
- **Work.** Forty are checked in a second at most. A check ends at the first signature that fails.
- **Delay.** Addresses take turns. With one queue, an honest caller waited behind 241 introductions from a single flooder,
  and now it waits behind one. Callers from 512 addresses delay it by 13 s. A flood from so many that it turns over all the slots
  within a second or so keeps out introductions and new links alike, and that takes a firewall.

## What we found on the way

Any call could be sent a whole 4 MiB window before we read a byte, and a liar pinned 2.2 GB with 512 of them. We first meant
to allow one unfinished call for each key, but strangers can make keys. A call now has a window of 32 KiB until it is a link.
The same attack takes 64 MB, the liar's own side included.

The QUIC library keeps a closed connection and its buffers for three times the delay that *the other side* declares: up to 98 s.
Those connections were outside the slots. [`leash.rs`](../crates/node/src/peers/leash.rs) now frees each 100 ms after we drop it.

## Wrong guesses

- Our first test of that passed without the cure. The library asks each peer for quicker acknowledgements, and our attacker obliged.
- Our first test of taking turns passed too, because its idle callers had evicted its own flood.
