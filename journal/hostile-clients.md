# Hostile clients: let everyone in, and drop whoever holds the most for longest

## The problem

The API is open to anyone, and a submitter is known only once its signature has been checked. Before
that it can hold a connection, a half-sent body or an unread reply for as long as we let it.

## Options

These were weighed by argument; only the last was built.

- **Refuse past a cap.** Bounds memory, but whoever fills the cap first locks everyone else out, and an
  idle connection is the cheapest thing that an attacker has.
- **A cap for each address.** Behind a TLS proxy every client has one address.
- **A timeout for each stage.** Needed, but not enough: a reconnecting attacker stays inside any timeout,
  and HTTP/2 can stall a reply by flow control while the socket itself looks healthy.
- **Evict.** A newcomer always gets in. Past the cap, the stalest connections of the most crowded address
  go. Bodies and replies are charged to their connection, and past a budget the oldest charges go, large
  before small. One clock, reset only by a whole request or by a piece of a reply being taken, stands for
  all the idle timeouts in both versions of HTTP.

With eviction, to push out a prompt client an attacker must make the server hold its whole budget anew
within that client's round trip.

## Measured

One validator of a 25-validator devnet at 1,500 submissions a second, in the test profile, met four
waves of 10,000 connections in turn. Its resident memory, and one ordinary request made a second after
each wave. The machine was heavily loaded by other work, so the times are rough.

| wave | first version | final | request, first / final |
|---|---|---|---|
| none | 33 MB | 27 MB | 4 / 2 ms |
| silent | 158 MB | 42 MB | 7 / 3 ms |
| one request, then idle | 215 MB | 176 MB | 1 / 1 ms |
| an HTTP/2 preface, then idle | 284 MB | 266 MB | 1 / 1 ms |
| 60 KB of a 1 MB body | 495 MB | 564 MB | 1 / 1,579 ms |

The last wave sends 600 MB against a budget of 256 MiB. The slow request came in the run where that
wave was sent in 0.6 s rather than 1.9 s, and the validator was probably still reading it: the limits bound
what is held, not the work of reading what is sent. The allocator had given back little of the memory
two seconds after the last wave.

A silent connection first cost 12 KB, the state of an HTTP connection that it never used. Now that is
allocated at its first byte. Waiting for the socket to be *readable* saved nothing (160 MB); peeking at
the byte did.

## Left open

Bandwidth is not rationed among clients; for processor time see [wasted-work.md](wasted-work.md). This budget turned out to
have holes, and [read-budget.md](read-budget.md) says what replaced it.
