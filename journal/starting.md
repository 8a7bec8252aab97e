# How a large network's clients start

A review found that clients could not start together, on a slow link, behind a proxy, or with a million submitters.

All times are from four validators with 2 s epochs and optimised debug builds, on loopback, on a machine that was overloaded by other work. So they are rough.

## A million submitters

Each row is from the start of the program to its receipts. The fleet has 2,000 keys. The project of the second table is a name from the first of 51 amendments.

| in the genesis | before | after |
|---|---|---|
| `submit`, from `mesh.json` | 16.5 to 17.6 s, and too late | 0.57 to 0.75 s |
| `submit`, from a URL | fails at 64 MiB | 0.68 to 0.85 s, 32 MB |
| the same again | fails | 0.42 to 0.55 s, under 0.1 MB |
| a fleet | 18 s, and too late | 0.84 to 1.47 s |
| Python, from `mesh.json` | 14.8 s | 0.98 to 1.17 s |
| Python, from a URL | 8.9 s and 68 MB, once the limit was raised | 0.94 to 1.17 s, 32 MB |

| in amendments | before | after |
|---|---|---|
| `submit`, from a URL | 7.9 to 8.2 s, 114 MB | 0.04 to 0.09 s, under 0.1 MB |
| a fleet | 4.3 to 6.1 s, 115 MB | 0.61 to 0.69 s, 1.1 MB |
| Python, from a URL | 8.3 to 9.7 s, 114 MB | 0.30 to 0.34 s, 0.1 MB |

**The genesis.** Its hash is flat, and the validators come before the submitters. SHA-256 lets one check a suffix from a midstate, but no prefix. So
a client that has only the hash must read 32 bytes for each submitter: 32 s at 8 Mbit/s. That is the roofline. Five changes, which were not timed one by one, approach it:

- A client no longer checks that each submitter's key is on the curve. Every validator does, and a client verifies nothing with those keys.
- A `mesh.json` with URLs by name made it check the whole genesis twice.
- The founders' keys are sorted once, and not put in a tree one by one.
- The download is binary, which halves it.
- A large genesis is kept in the user's cache folder, and its hash is checked at each start.

A second name for the network, which committed to the submitters by a Merkle root, would need no download. It was not built: users would have two hashes to tell apart. [A summary](light-start.md) has since done that.

**Amendments.** A header names only the last one, so proving one name means reading all back to it. A client with its own `mesh.json` already
believed f + 1 validators in office. One that began with a URL could not, since all its URLs may lead to one liar. Now validators sign such answers.
The signature covers a nonce and the last rescue. A denial takes a quorum, whose registries have every amendment of the last epoch's header. If too few agree, the client reads the amendments as before.

The first idea was to take a key's number unproved, since a wrong one only makes the signature fail. But `id()` and `--sign-only` would then give wrong answers, and a wrong project would get the vote.

## Many at once, and slow links

A genesis of 3.5 MB, and a relay that limits each client's rate:

| clients | before | after |
|---|---|---|
| 100 at 8 Mbit/s | 60 fail | none fails. The slowest took 14.8 s, or 42 s with the earlier client, under a load of over 100 |
| one at 3.2 Mbit/s | 9.3 s | not measured; a scripted test takes 70 MB at that rate |
| one at 0.5 Mbit/s | fails after 40 s | not measured |

The server charged each download whole to its memory budget, although they were clones of one buffer. It now charges a shared buffer once. Pages of amendments and compressed replies were really copies, so they are now shared too.

The review blamed an 8 s limit, but the genesis had been given 40 s since. Any fixed time is wrong for some link. Now each 32 KiB earns a second,
silence for 8 s ends the reply, and so do ten minutes. A limit on silence alone would let a liar send a byte every 7 s.
Only a caller that asks others meanwhile, or has nobody else to ask, is so patient. Validators, and the first try of `score`, keep their fixed times.

## Proxies

`hyper-util` reads the variables and makes the tunnel. `HTTP_PROXY` is not used: HTTP/2 without TLS would need `CONNECT` to an odd port,
and Docker can set that variable in every container, which would cut validators off from a log on their own network.

## What is left

- The first start from a URL still takes the whole download, so on a slow link that one vote may be late.
- A client that began with a URL reads every amendment before it calls a *refusal* final. So does `registry show`.
- A slow page of amendments is asked of more and more servers, which then share the slow link.
- A server rebuilds its readers' registry at the first look-up after a start: 4 s for a million submitters in amendments.
- If no honest server has a batch, a liar that sends 32 KiB/s can delay the error for minutes.
- A client that reads from an observer still asks validators for a last agreed hash that is not in the latest batch.
