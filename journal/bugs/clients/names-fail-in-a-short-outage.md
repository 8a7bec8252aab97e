# A name could not be looked up in the first epochs of an outage

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The validators were down for 3 s, and the anchor log was up. Both clients failed at once to look up a project that was registered
after the genesis. Twenty seconds into an outage the same lookup worked.

**Cause.** While the last header showed the validators in office, the clients asked only them. The amendments were searched only once it no longer did.

**Fix.** If too few validators give the same answer, both clients search the amendments that a header proves.

**Cost.** In an outage, a name or a number that is in no amendment now fails only after the client has waited for a recent batch.
If the log is down too, a lookup still fails at once.

**Tests.** `a_name_is_found_in_the_logs_amendments_if_the_validators_in_office_are_down`, in `crates/client/tests/hostile/eras.rs` and
`clients/python/tests/test_one_liar_more.py`.
