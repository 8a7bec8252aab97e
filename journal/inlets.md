# A socket for each peer, on one port

## The problem

Peers and strangers shared one UDP socket, so [a flood dropped peers' packets](bugs/bounds/flood-of-the-peer-port.md) in the kernel, before we could
tell whose they were. They also shared the queue of calls and the 512 slots, so a link that was down came up only by luck.

## The options

Only the last was built. The others were ruled out on paper.

| option | why not, or why |
|---|---|
| a firewall | It was our advice. But it is the operator's work at each handover, and does nothing about liars or forged addresses. |
| a port for each peer | Every operator's firewall rules and NAT would have to change. |
| a connected socket for each peer's address | Addresses are public, and can be forged. A peer that has moved, or is behind a NAT, is a stranger until its handshake has got through. |
| the kernel sorts by the connection IDs of proven links | It protects only the links that are up. |
| one secret in all our connection IDs | Any caller learns it in its handshake. |
| **the kernel sorts by a secret of each pair** (kept) | It holds from a call's first packet, from any address, and a liar can flood only its own socket. |

## How it works

Two validators derive eight bytes, their *badge*, by Diffie-Hellman between their keys. Their connection IDs begin with it.
The sockets share the port by `SO_REUSEPORT`, and a classic BPF program picks one by the badge. That needs Linux 4.5, and no privilege.
If the kernel refuses, the validator warns, and uses the shared socket as before.

Each socket has its own QUIC endpoint, because the library does not say for which connection it wants an ID. That also gives each peer
its own queue of calls, its own slots, its own turns on the thread and its own send buffer, with no rule of priority.

## What it costs

- Four more bytes in each packet, and a socket for each key that the process has had as a peer.
- A read of the socket now brings only one peer's packets, so there are more reads.
- Whoever can see two validators' packets learns their badge, and can flood that one link.
- A flood that fills the network link itself still cuts it. One that does not can keep the network thread busy, which is one core.

## What we found on the way

- A stateless reset has random bytes where the ID would be, so it went to the wrong socket. It is now given the badge.
- A call that came just before its inlet was opened would have kept its link on the shared socket. It is ignored, and QUIC sends it again.
- Our first flood on real processes, of runs of 60 kB, cost the old program nothing. A peer's small packets fitted in the gap that the last run left in the queue.
