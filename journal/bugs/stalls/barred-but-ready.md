# A barred validator said that it was ready, and refused everything for a day

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A validator's old machine was started by mistake for a few seconds, which forked its lane. Afterwards
it said `ready`, `/readyz` was 200, and every submission got `busy`. Its own log had no word of the fork.

**Cause.** The status did not look at the bars.

**Fix.** There is a new state, `barred`, with a warning, an alert and a 503 from `/readyz`. The guide says how to lift a
bar.

**Cost.** A program that reads `state` must know the new word.

**Test.** `a_validator_whose_lane_is_barred_is_not_ready`, in `crates/node/src/api/tests/readiness.rs`.
