# The transport between validators

## The problem

With 1,500-byte packets and a kernel that offers an ordinary user only CUBIC, losing 0.5% of packets collapsed the mesh:
lag reached 37 s, and by the tenth epoch nothing was receipted. CUBIC takes every loss for a sign of a full link. At a 200 ms
round trip and that loss, one TCP connection settles at about 1 Mbit/s, and the busiest lane needed 2.4 to each peer.
Our earlier runs hid this, because a TCP relay loses nothing and our test machines used BBR and 60,000-byte packets.

## What we tried

All four send a submission in about 72 bytes in place of 112, by leaving out a hash that was the last one sent for
its project ([parcel-encoding.md](parcel-encoding.md)).

| option | what it is | commit |
|---|---|---|
| **stripes** | parcels spread over 16 TCP connections, each chunk to the first that has nothing unsent | `cda8e0c` |
| **TCP with BBR** | the same, on a kernel that lets us choose BBR | `cda8e0c` |
| **QUIC with BBR** | `quinn`, with the BBR that it ships | `e0be7df`, with `CONTROL=bbr` |
| **QUIC, tolerant** (kept) | `quinn`'s CUBIC, which is told of losses only while they exceed 5% | `e0be7df`, then `222b9ea` |

We ran them on 25 two-core machines with world round trips, 1,500-byte packets and 10 ms of jitter. Validators ran as an
ordinary user, with the usual 208 kB limit on socket buffers. Each figure is from one run of 4 to 8 epochs, with the
protocol of `4fea194`. Traffic went through tunnels, and the machines' speed varies, so cores compare only roughly. Times are
in ms. Every submission was receipted, and no promise was broken.

| condition | option | worst lag | receipt p99 | deliveries | cores in all | of which, network thread |
|---|---|---|---|---|---|---|
| `quarry`, 0.5% loss | stripes | 797 | 774 | 24.9 | 5.9 | 1.9 |
| | QUIC, tolerant | **642** | **312** | 23.9 | 6.4 | 2.3 |
| `quarry`, 2% loss | stripes | 1,650 | 3,819 | 41.4 | 7.4 | 2.1 |
| | TCP with BBR | 766 | 439 | 24.4 | 6.5 | 2.1 |
| | QUIC with BBR | 770 | 407 | 24.1 | 6.6 | 2.4 |
| | QUIC, tolerant | **721** | **367** | 24.1 | 6.5 | 2.3 |
| | the same, with a first window of 128 kB in place of 512 | 754 | 708 | 24.1 | 7.2 | 2.6 |
| `burst`, 2% loss | stripes | 2,837 | 7,004 | 37.9 | 7.7 | 2.1 |
| | QUIC with BBR | 778 | 2,722 | 25.6 | 7.0 | 2.5 |
| | QUIC, tolerant | 807 | 2,530 | 25.5 | 6.9 | 2.4 |
| three times `quarry`, 0.5% loss | QUIC with BBR | 880 | 582 | 24.1 | 11.2 | 3.1 |
| | QUIC, tolerant | 968 | 739 | 24.1 | 11.2 | 3.1 |
| `quarry`, links of 50 Mbit/s | stripes | 1,198 | 1,253 | 29.2 | 8.0 | 2.6 |
| | QUIC with BBR | 1,208 | 1,229 | 27.9 | 8.1 | 2.9 |
| | QUIC, tolerant | 1,325 | 1,260 | 29.7 | 8.2 | 2.9 |

Stripes miss the targets at both rates of loss, and TCP with BBR needs something that we cannot ask of every operator.

The two kinds of QUIC were level, so we nearly kept the library's BBR and deleted our controller. Then we added 2.9 s to
all that each validator sends, for eight epochs, at 0.5% loss and with the protocol of `3063fee`. With BBR the busiest
validator's links fell to 58 kbit/s or less, and **lag reached 88 s**. With the tolerant CUBIC it stayed between 23 and 27 s.
We believe that BBR sizes its window by the shortest round trip that it remembers. The unit test of a slow link also hangs with it.

## With lanes streamed by cursor

The same machines, with `quarry` and the transport that we kept.

| condition | commit | epochs | worst lag | receipt p99 | receipted | deliveries | cores |
|---|---|---|---|---|---|---|---|
| 0.5% loss | `c0cf492`\* | 15 | 633 | 334 | all | 24.0 | 6.1 |
| 2% loss | `c0cf492`\* | 15 | 755 | 403 | all | 24.1 | 5.9 |
| 2.9 s more on all that a validator sends, for nine epochs | `c0cf492`\* | 13 | 24,040, then level at 18,100 | 11,600 once level | all from the sixth slow epoch on; 7% in the second | 26.0 | 4.9 |
| three times the load, 0.5% loss | `3063fee` | 4 | 786 | 373 | all | 24.1 | 8.9 |
| links of 50 Mbit/s | `3063fee` | 6 | 931 | 1,114 | all | 25.7 | 6.8 |
| the 8 busiest frozen at a cutoff | `3063fee` | 8 | 1,653 | 1,631; the longest 1,981 | all | 23.5 | 6.0 |

\* With the fix to reconnection that is `c3df7ac`.

## What it costs, and what is left

- **CPU.** On loopback, with 25 validators at 0.3 of `quarry`, the network threads take 1.4 cores where TCP took 0.83, and the
  validators 3.3 in place of 2.6. The cost is in packets, not bytes: about 60 a second to each peer, each of which wakes the thread
  and passes through three tasks. No function but the kernel's switching takes over 2.2% of the thread.
- **50 Mbit/s is too little for the busiest validator** whatever the transport. It sends 57 to 66 Mbit/s on average, receipts included,
  and more at a cutoff. So its [gate](gate.md) now turns the rush away to other validators.
- **`burst` at 2% loss has a receipt p99 of 2.5 s**, though lag and deliveries are normal. We suspect the clients' own TCP
  connections, which share the loss, and did not measure it.
- **Strangers share the peers' UDP port.** 2,000 whole handshakes a second from a stranger cost honest clients nothing that we could
  measure, and the validator about 75 MB. A flood that fills the socket's buffer would lose peers' packets too, which with TCP
  took filling the link. The operator's guide advises a firewall.
- **The tolerant controller is not polite.** It takes more than its share from TCP on a full link, until 5% is lost.
- **A restarted peer is noticed by its silence**, after 1.2 s and a round trip. TCP said so at once.

## Wrong guesses

- We expected sixteen connections to be enough at 2% loss. On average they are, but the receiver needs the chunks in order, so it
  waits for whichever connection was last unlucky.
- We took a returning acknowledgement for proof that a connection had recovered. It had not ([early.md](bugs/early.md)).

## The test

`tests/lossy.py` runs four validators in a network namespace, 200 ms apart and losing 2% of their packets. The namespace uses Reno,
because our kernel allowed no CUBIC there. At `4fea194` it receipted 28% with a lag of 31 s. With QUIC it receipted everything,
with a p99 of 512 ms and a lag of 880 ms.
