# Paths that stop working

**Problem.** Several faults stopped a mesh for good, because we retried one path in one way. Each was played on four validators in network namespaces, once after the change.

| fault | before | after |
|---|---|---|
| a restarted router keeps a stale NAT entry | cut off for good | ready 2 s after the router |
| a driver loses segmented UDP sends in silence | about 5% got receipts | 100%, with a p99 of 202 ms |
| a router marks every packet as congested | 35 to 40% got receipts | 100%, with a p99 of 157 ms |
| validators move by DNS, and the old proxies answer 502 | no receipt for three minutes | 22 s after the move, each of the last 10 votes, 2 s apart, had one |

## Peers' links

The rule is in `crates/node/src/peers/remedy.rs`: send single packets, and then move to a new port and the next address. The options below were weighed by reading, and only the chosen ones were built.

- **Offload.** quinn's switch is fixed when a call is answered, before the caller is known, so changing it would cost a connection and its queued messages. A wave's losses can look like broken offload, so a mistake must be cheap. A switch for the whole socket would let a liar slow every link. So each connection's task has its own.
- **ECN** could have been one more remedy, but some paths drop even the handshake that offers it. It is never used. A router that would have marked a packet now drops it.
- **New ports.** Rebinding the endpoint would move every link, and close the port that peers call. So each try has a socket of its own. Only these tries back off, from 2 s to 6 s with jitter. The usual calls keep their pace, since a healed link must be back within a second.

**Dead neighbours.** Packets that wait for ARP count against the one send buffer. Calls to three dead neighbours held at most 130 kB of it, by `ss` over 15 s, and Linux's default grants 426 kB. So calls to two cannot fill it, but those to about ten would, and the guide's larger buffer has room for all. Since then [each peer has a socket of its own](inlets.md), with its own send buffer, so calls to the dead take no room from the living.

## HTTP clients

The rule is in `crates/client/src/connection/progress.rs`. Reconnecting after every failure would add thousands of handshakes to an overload. So a connection is left only after 2 to 8 s in which all its requests failed, and only if the replies are a proxy's own or the name leads elsewhere too. Addresses that failed are tried last. The relay reconnects after any failure but a refusal by the chain's node. The TypeScript client leaves connections to `fetch`, and has no such rule.

## Smaller faults

- `hyper-util` takes the first proxy variable that is set, even if it is empty, and passes over a malformed one. Requests then went round the proxy. We now read the variables ourselves.
- Web firewalls refused every request for want of a `User-Agent`. It is now `tidemark/VERSION`.
- `[::]` took no IPv4 on machines with `bindv6only=1`. That option is now always turned off.
- An address that the machine lacks was blamed on the port.

## What is left

A path that cannot carry 1,200 bytes of UDP, or blocks UDP, is named but not healed. So is one that is slow without losing much.
QUIC needs 1,200 bytes, so the first two would take a second transport, which we have not tried. `a_path_that_carries_no_packet_of_1200_bytes_gets_a_link` is an expected failure.

## A halt that was the checker's own

`faults.js --waves --seed 4902` at 25 validators stood still for 198 s after an outage of seven epochs. The checker's relays must know who sent each packet. Since validators now call from
new ports, a relay searched `/proc` for the owner of each port that it did not know. In the outage some 150 links each tried a new port every few seconds.
The relays then used 80% of a core each, mostly in the kernel, and fell behind. Once a port had closed, each of its waiting packets caused another search.

Each validator now has a loopback address of its own, which names the caller at no cost. A packet from any other address ends the run at once.
With the same program and seed, receipts resumed 3.4 s after the outage, and no promise was broken. The 190 look-ups in the registry that had got no answer were made during the halt, when a server says `recovering`.

*Wrong guess:* we first suspected the new rules for void epochs and held batches.
