# A light start

## The problem

[Every client read every key](starting.md). With 400,000 submitters that was 22 MB to download and 129 MB of memory, and the TypeScript client refused to start from about 180,000.
A validator checked each key at every start, on one thread. With four million that took 23 s, so the check before an upgrade timed out.

## The design

The genesis's hash is flat, so no part of it can be proved alone. **The summary** is the genesis without its registry, and has a hash of its own. That is a second thing to trust, from whoever gave the first.

- **A summary names the genesis's hash, but is not proved by it.** Anyone can write that hash beside their own validators. So `--network GENESIS_HASH` refuses a summary's file, and `tidemark genesis` prints no genesis hash for one.
- **A summary's hash begins with eight zeros,** which leaves 224 bits. People can tell the two hashes apart, and a client knows what to ask for.
- **Numbers come from f + 1 validators,** as they already did for keys that amendments added. But that asked all 25, and each costs a handshake of 1 to 5 kB. A light client asks f + 1, another for each that fails, and more every 500 ms.
  A client with the whole genesis still asks all at once, which is quicker if some are silent.
- **A light client's registry is empty, and not partial.** Whatever needs the whole registry fetches the genesis by its hash, in one place. An observer and a proposal copy the genesis, so they refuse a summary.
- **A validator checks the keys only until its key folder shows that it has started,** and does so on all its cores. The anchor log relies on no submitter's key, and no longer checks them.

## The figures

These are single runs of an optimised debug build, on loopback without TLS, on a very busy machine. Each is one vote by a new process. The bytes are all that it received.

| four million keys, four validators | time | memory | bytes |
|---|---|---|---|
| `submit`, with the genesis's file of 288 MB | 3.8 s | 780 MB | 3.5 kB |
| `submit`, with the summary's file of 1.6 kB | 0.1 s | 25 MB | 3.0 kB |
| `submit`, with a URL and the summary's hash | 0.1 s | 26 MB | 6.3 kB |
| TypeScript, with the summary's hash | 0.5 s | 96 MB, of which Node.js takes 81 by itself | 7.6 kB |

With 25 validators, `submit` opened 12 connections with the summary's file. It opened 27 with the genesis's, for a key that an amendment had added. TypeScript opened 13, and received 21 kB. TLS would add a handshake to each.
We did not measure Python, which runs the same Rust.

A validator with four million keys answered 3.9 to 4.2 s after a restart, in three runs. **That misses the aim of 3 s.** It still parses, hashes and sorts all the keys, one step after another.

## Wrong guesses

- *A client can ask for the summary first, and for the genesis if the hash is not the summary's.* That cost every old-style start a round trip, and hid a proxy's error page behind the second request. The zeros replaced it.

## What is left

- A light client cannot start while fewer than f + 1 validators answer, unless it fetches the genesis. Nothing keeps its numbers between runs.
- One that began with a URL fetches the genesis to prove a refusal. So does a TypeScript reader that was given no validators, to look up a name, and the status page is one.
