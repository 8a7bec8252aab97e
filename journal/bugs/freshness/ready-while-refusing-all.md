# A validator was `ready` while it refused every vote

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One of four validators was down, and the link between two others was cut. The fourth heard a quorum, but no batch could be made. Once its open epochs had ended it refused every vote, with `/readyz` at 200.

**Cause.** The state allowed for open epochs that are all in the future, but not for all in the past.

**Fix.** The machine reports whether its lane is closed in every open epoch, by the same test that the desk uses. Unless the next seat can take votes, the validator is then `behind`, and `/readyz` is 503.
A state of its own would have been clearer, but released programs could not have parsed it. The refusal is still `busy` with the reason `lane_full`, as the reference says.

**Cost.** A mesh whose agreements outlast its open epochs, and a leaver after its last cutoff, now show `behind` until the batch is final.

**Test.** `a_validator_says_that_its_lane_is_shut_once_every_open_epoch_has_ended` and the next, in `crates/protocol/tests/eras/refusals.rs`, and `a_validator_whose_lane_is_shut_is_not_ready` in `crates/node`.
