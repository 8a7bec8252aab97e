# The tests run side by side

## The problem

`tests/run` took 50 to 58 minutes on 32 cores, so nobody saw it pass whole before a release. Most of its tests of real processes wait for epochs to
pass, and most others only compute, yet they ran one part after another. A failure also stopped the run, and its last lines did not name the check.

## What we chose

`tests/parts.py` builds once, and starts each part as soon as those that it needs have passed. `cargo-nextest` runs the Rust tests, with no retries.

- Each test of real processes has a loopback of its own, so that none can take a port that another has let go of.
- The parts that only compute have idle priority, and are paused while the checker measures an overload.
- The run goes on after a failure, and its last lines name each failed check with its evidence.
- The fuzzers and the schema tests have fixed seeds, and count inputs and not seconds.

No limit or workload of a test changed.

## What does not work

- Confining a part to some of the cores. The sweep of seeds and two scenarios shrink when they see fewer.
- A session for each part. Linux shares the cores out among sessions before it looks at priorities.
- Building the program apart from its tests. The tests turn on more features of our dependencies, so every crate of ours was compiled twice.
- Sharing the machine. With 24 meshes at a time and other large meshes running beside the tests, the load passed 500 and over fifty tests missed
  their deadlines. A starved mesh does more work, so it did not recover.
- Filling the spare cores at idle priority. With the simulator and several compilers beside them, five of 883 tests of real processes missed a deadline,
  and one that only checks signatures took 11 s in place of 4. Three of the five failed while that one filled every core. So the simulator now waits
  for the meshes, and the two tests that fill every core run by themselves. We did not separate the two causes.
- Counting tests in place of threads. Eight of the subset's tests at a time, beside 18 meshes, took the load to 260 on an otherwise idle machine. The stall
  scenario's own load ran 5 s late, and it failed.
  The subset's tests now wait with the simulator, the largest flood of connections runs by itself, and 15 meshes run at a time.

## Making the run shorter

At `3a4b3a5` it took 956 s: 195 to build, 484 for the meshes, and then 277 for the simulator. The figures below are processor-seconds, each from one run on a busy machine.

The simulator's profile is flat, with no function above 7%. Three things stood out.

- Each test of 25 validators held a whole key ceremony, which took about 5 s, on every core at once. `in_memory` now only adds up the dealings, and gives the same bytes.
- The system's allocator took 11 to 13%. The long tests now use the simulator's.
- An incremental build does not inline small functions across crates. `tests/run` now builds without it, and without line tables.

| all three together | before | after |
|---|--:|--:|
| `forged_endorsements…` | 11.1 | 5.0 |
| `checkers_that_check_nothing…` | 74.9 | 57.4 |
| `a_stranger_with_two_thousand_keys…` | 96.8 | 77.1 |
| the sweeps in `handovers.rs` | 155.9 | 138.7 |
| `…while_one_validator_was_away` | 56.2 | 50.9 |

Four fifths of the build is our own crates and tests, because each program compiles again the `async` code that it calls. The example `snapshotter` took
63 s as it was, 54 without line tables, and 57 if also not incremental. Four codegen units took 46 s, but would leave cores idle behind the largest crates.
Level 1 (47 s), level `s` (45 s) and no LTO (39 s) would slow the tests that have deadlines, so we left those.

- Macros and build scripts are no longer optimized, and take 134 s. We did not measure them before. Libraries are built at level 2, except the arithmetic.
- The examples are only checked, by clippy, since nothing ran their programs.
- *Wrong guess:* the fuzzers' build could run at idle priority, before clippy. On a busy machine it then ended at 1,068 s, with clippy still to come. It starts with the main build again.
- The simulator's longest runs on one thread go beside the meshes, with `logic`, which has six threads in place of four. The next longest start first.

## Why the fuzzers drifted

libFuzzer learns from every comparison, so any random number that is compared changes its search. `validator` drifted by the seeds of its hash tables,
`oversize` also by Tokio's `block_on`, and `ceremony` by its threads or the weights of its checks. Three runs of each then ended with the same corpus, and we believed that only `peer_port` was left.

Two runs of all 16, with their logs compared line by line, showed that `oversize` and `ceremony` still drifted too. We found most causes by listing one input's comparisons
in a debugger, twice, and by comparing the edges that the seeds reach. The cures were not tried one by one, except where the table says so.

| target | what differed | cure |
|---|---|---|
| `peer_port` | A frame that is too large has the time compared with a deadline | It asks whether any time is left. By itself this did not end the drift |
| `peer_port` | TLS shuffles a hello's extensions, so our allocator saw other sizes | TLS draws zeros in a fuzzer's build. Its key shares stay random, and no comparison showed them |
| `peer_port`, `oversize` | Making the port reads the clock and drops a hash table. libFuzzer keeps what a start compares, and may write it into an input much later | The port is made at the start, which ends by overwriting those tables |
| `ceremony` | Its library seeds its hash tables by ahash, from an address | A fixed seed |
| all, by reading | Seeds of one size are tried in the order in which the disk lists them, which differs between machines | They are given by name |

Three runs of all 16 now have the same logs and corpora, and so do eight more of each of those three. All ran on one machine.

*Wrong guess:* the ceremony's tables were hashbrown's, so we patched in a foldhash with a fixed seed. Seventeen runs then gave no other corpus, but their counts of edges still differed by up to three.
*Rejected:* `setarch -R`. It cured `oversize` alone.

The schema tests send the same number of requests in every run: 9,821 in each of two. Of those, 849 differed, since Schemathesis also uses keys, hashes and numbers from the
devnet's replies. With such values masked, seven differed. We left that, since those values are how a request reaches things that exist. Hypothesis, which draws the requests, is now pinned.
