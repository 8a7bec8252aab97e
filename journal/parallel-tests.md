# The tests run side by side

## The problem

`tests/run` took 50 to 58 minutes on 32 cores, so nobody saw it pass whole before a release. Most of its tests of real processes wait for epochs to
pass, and most others only compute, yet they ran one part after another. A failure also stopped the run, and its last lines did not name the check.

## What we chose

`tests/parts.py` builds once, and starts each part as soon as those that it needs have passed. `cargo-nextest` runs the Rust tests, with no retries.

- Each test of real processes has a loopback of its own, so that none can take a port that another has let go of.
- The parts that only compute have idle priority, and are paused while the checker measures an overload.
- The run goes on after a failure, and its last lines name each failed check with its evidence.
- The fuzzers and the schema tests have fixed seeds, and count inputs and not seconds. Four fuzz targets [still drift](../fuzz/README.md).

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
