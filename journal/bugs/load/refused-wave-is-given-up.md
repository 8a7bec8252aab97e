# Clients gave up a vote that was refused in a wave, although the mesh was idle seconds later

**Status:** fixed.  **Found by:** the simulator.

**How it showed.** A load that was all counted when it was steady lost 6% of its votes for good when it came in a wave early in the epoch.

**Cause.** A `busy` with proof of a jam ended a request, and so did a spent retry budget. Both were meant for an overload that lasts.

**Fix.** While its vote can still be counted, a request that is refused as `busy` comes back about half way to the cutoff, in both clients.
A submitter that gets no prompt receipt all the same stops coming back, so a lasting overload is not fed.

**Cost.** A refused call can take seconds. A caller that keeps no experience between requests comes back about four times each time.

**Test.** `a_load_that_is_all_counted_when_it_is_steady_is_all_counted_when_it_comes_in_a_wave`, in `crates/sim/tests/sim/intake.rs`, and
`a_wave_turned_away…` in each client's tests of failover.
