# An idle mesh with epochs of 150 ms refused half of its votes

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** 40 to 60 of 100 timely votes got `busy`.

**Cause.** A digest waited up to 500 ms for the echo that proved its attendance, and the open epochs ended meanwhile.

**Fix.** Each validator sends its verdict before the cutoff, in a heartbeat of its own, and needs no echo. All 100 votes now count.

**Cost.** One more heartbeat in each epoch.

**Test.** `a_bare_quorum_with_clocks_two_seconds_apart_is_calm_at_any_length_of_epoch`, in `crates/protocol/tests/counting/outages.rs`.
