# The end of an outage passed for an overload

**Status:** fixed.  **Found by:** the checker, in CI.

**How it showed.** Three of seven validators were frozen for 4 s. At the thaw all seven said `busy` within one second, under a fiftieth of the rated load. A client who hears that from f + 1
asks only once more. Played alone on a busy machine, the scene broke `a_quorum_is_busy_only_in_an_overload` in 6 of 31 thaws.

**Cause.** The metrics gave the reason for each refusal. There were five ways, and none of them had to do with load.

| who said it | reason | why | seen |
|---|---|---|---|
| the thawed | `disks_stalled` | Their peers had stopped hearing them, which looks like a stall of one's own disk. | about 2,000 votes each, at every thaw |
| the others | `disks_stalled` | The thread that repeats heartbeats woke first, so the thawed seemed to wait for their disks. | some dozens, at half the thaws |
| the thawed | `too_many_waiting` | A parcel, or the checks of a peer's, had taken as long as the freeze. The window narrowed to 256, and foretold a queue of 2.2 s. | 6 of 111 thaws |
| all | `lane_full` | An outage of 17 s had outlasted the open epochs. These votes were not kept on standby either. | hundreds each |
| the thawed | `waited_too_long` | A request's 15 s ran out in the freeze. | a few |

By reading, a validator that was stopping said `busy` too, and in a scheduled upgrade all stop together.

**Fix.** `busy` now means load and nothing else. All of these but the third say `recovering`, and keep the votes on standby. That is true of them: the validator's state is `behind`, and its reads say
`recovering` too. It has a retry time of half a second, and no client holds it against the mesh unless its request fails altogether. The reason `disks_stalled` is gone. So is a false alarm, since `busy` sets off the alert for an overload.
For the third, a parcel that sets out before an outage or a pause has been over for 1.5 s leaves the window open.

Afterwards no validator said `busy` in 54 thaws, with a load average of 90 on 32 cores.

**What was weighed.** We could have kept `busy` for a real stall, and told that from a thaw: a repeat would revive no silent peer. But a freeze of 1.4 s still passes for a stall, and so does a stall of a disk that validators share.
Clients should ask less of neither.

**Wrong guesses.**

- That the requests in frozen sockets were refused as stale. None was, since a socket's backlog is timed from when the server first sees it.
- That it was enough to take the pause off a parcel's flight. The window also heeds the workers' backlog and the peers' complaints, which both span the pause. It still narrowed in 5 of 80 thaws.
- That an outage is always noticed. If all the validators are paused together, none misses its peers. So a pause of 1.5 s counts as one.

**What remains.** What the frozen find in their sockets can be a real queue. In the simulator, all seven were frozen for 46 s under a fortieth of the rated load, and two then refused late votes as `busy` for 0.3 s.

**Tests.** `nobody_is_busy_when_a_short_outage_ends` and the one after it, in `crates/sim/tests/sim/refusals.rs`. `a_parcel_that_was_in_flight_during_a_pause_makes_no_queue_of_what_came_meanwhile` and
`a_deadline_that_passed_in_a_pause_is_no_sign_of_load`, in `crates/protocol/src/epoch/tests/room.rs`. `a_validator_that_is_stopping_is_not_busy`.
