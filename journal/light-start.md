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

## Wrong guesses

- *A client can ask for the summary first, and for the genesis if the hash is not the summary's.* That cost every old-style start a round trip, and hid a proxy's error page behind the second request. The zeros replaced it.

## What is left

- A light client cannot start while fewer than f + 1 validators answer, unless it fetches the genesis. Nothing keeps its numbers between runs.
- One that began with a URL fetches the genesis to prove a refusal. So does a TypeScript reader that was given no validators, to look up a name, and the status page is one.
