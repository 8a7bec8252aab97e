# Serving tens of thousands of lone clients

**The problem.** The API took about 870 µs for each lone client and epoch, where HTTP/2 itself needs 50. A validator held 15,000 connections, and needs up to 23,500 ([crowd-benchmark.md](crowd-benchmark.md)).

## Where the time went

We ran `perf` on four validators under `bench --workload crowd --tls --spread --validators 4 --scale 0.25`, which is 10,000 clients. It was a development build on a busy machine, and the API took 718 µs a client and epoch.

No function had 4%. The samples fell wherever a connection's state is first touched, so we take the cost to be cache misses. It followed the number of times that a connection's task was woken: about 16 in an epoch, at about 45 µs each.

| wake-ups in an epoch | why |
|---|---|
| 3 | the two requests, and the receipt |
| 3 | pings, since the client took the wait for its outcome for silence |
| about 7 | a timer in each waiting request, to see whether the validator had fallen behind |
| about 3 | the outcome passed several waits in a row |

So the API spent about 45% of its time in seconds when no client had anything to say or to hear.

| each change is added to those above | the API's µs a client and epoch | the same in the first epoch | bytes out |
|---|---|---|---|
| before | 718 | 1,209 | 9,578 |
| no pings until an outcome is due; slots; one waker for eviction and stopping; the small certificate; a third thread | 523 | 928 | 9,088 |
| [statements](outcomes.md), for which one task waits on behalf of all | 387 | 854 | 2,472 |
| [the client's one rule](one-rule.md), which makes no survey; one allocation for a write | 307 | 832 | 2,412 |

Each is one run, at a load average of 24 to 119 on 32 cores. The changes of the second row were not timed apart, but idle seconds fell from about 310 ms to 160, which is the pings.

Four wake-ups are left. An outcome costs 44 µs, since thousands are written in a row. In the third row, the other three cost about 90 each at this small load, where a thread sleeps between them and its caches go cold.
Of what remains, `h2` has 17%, the kernel 16%, the runtime 9%, our server 8%, TLS 8%, copying 7%, the allocator 6% and the router 3%. **So we are still several times above HTTP/2's 50 µs.**
The next large step would be to send the request for the outcome together with the votes, which saves a wake-up and a packet.

Huge pages (`thp:always`) saved about a tenth, which is within the noise, and took a third more memory. We left them off.

## Slots

The server charged each connection the most that its bytes could have cost inside the HTTP library, less what its receipts excused. That took two parsers and a dozen constants, and three bugs came of it.

Now a connection has a slot of a fixed size. We first meant that to be all, but **a fixed slot is not a true bound with `h2`.** A cached `:path` or `:authority` keeps alive the whole buffer that it came in, so a client can make one connection hold megabytes.

| option | why not |
|---|---|
| announce a header cache of size 0 | `h2` does not hold a client to it, and we feared for proxies that ignore it |
| measure each connection's allocations | memory changes hands between tasks, so the count drifts both ways |
| write our own HTTP/2 | it would be exact and small, but is a large parser to keep safe on a public port |
| close every connection after so much input | each lone client would make a handshake every few minutes, needed or not |

We chose extra slots: one for each 16 KiB of requests. When they are scarce, a connection that needs another is asked to reconnect, as nginx does after `keepalive_requests`.
Pings and long bodies count only as far as a frame of headers could keep them. By our sums, 16,000 lone clients each reconnect about once in a hundred epochs.

The heads of frames are still read as they pass, because `h2` has no limit on `SETTINGS`, each of which visits every open request.

The sum for submitters is 64 KiB a connection and 1 GiB of extra slots, or 3 GB for 30,000. It is a bound as counted: a crafted connection can touch more than its slot, so [a small machine now takes fewer](bugs/bounds/crafted-submitters-fill-memory.md).
With the fifteen attacks of `crates/tidemark/tests/readers`, 140 MiB as counted was at most 218 MB in fact, in one run. It had been 218 to 229.
The attack with cached headers turned out to keep nothing alive, since `h2` copies ordinary headers. We added one with cached paths, which cost 94 MB.

With 64,000 clients on four validators, each filled its 18,976 connections, in about 800 MB, and every timely vote counted. That was one run, in which the load ran up to 2.4 s late.

## Handshakes

[A later page](storms.md) replaces this rule, and the order of eviction.

A handshake waits until the requests that are ready on its thread have run. While admitted submissions would take over 50 ms to clear, each thread begins only one every 2 ms.
A client that has hung up meanwhile costs nothing, and one that waits holds no slot.

**That did not prevent a storm of handshakes at 400,000 clients,** on 25 machines with four cores. The machines were full, but hardly anything was refused for the length of admission's queue, so we think that the reading stayed low.
Each validator accepted 5,000 to 9,000 connections a second and evicted over 100,000, of which 10,000 awaited a reply.

*Wrong guess:* that a full server should spare the connections that queue for a handshake. It closed older ones instead, whose handshakes it had paid for, and whose clients came back for another. Those that have queued for 0.5 s now go first.
Clients also prefer the suite with SHA-256, since SHA-384 took 8% of the API's time in that storm. Neither change has been measured.

We did not slow handshakes whenever the table or the budget is full. That might help, but any flood could then hold all newcomers to their small share.

## A small certificate

The lab's chain is P-256 throughout. But the TLS library also prefers a post-quantum key exchange, which our earlier figure of 2,392 bytes left out, and which adds 1,088 to the server's half.

We first meant the validator's key to vouch for a second key. That needs a format, an expiry, and a second signature to check at each handshake, and serves only gateways, which would need a new file from time to time.
So a validator signs with its own key, as it already does for anyone who calls its peer port. The client names the key that it expects in its hello. A server without that key shows its chain, so a mistake costs no round trip.

- **Only TLS 1.3.** In 1.2 the signed bytes begin with 32 that the client chooses.
- **The key is that one validator's,** and not any member's. Clients believe a refusal from f + 1, so one validator must not pass for another.
- **Not for a URL with a password,** which is meant for a proxy.
- These connections prefer X25519, since what they carry is about to be published. [That preference had no effect.](storms.md#the-packets-of-a-handshake)

Gateways [later got vouchers](storms.md#gateways) after all.
