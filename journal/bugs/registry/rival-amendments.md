# Two amendments at once blocked every change of committee for a day

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two signed amendments with one number were submitted at the same moment, and each reached two of four
validators first. Neither was applied, and every later one was refused as `conflicting` until they expired.

**Cause.** Each validator kept the first valid amendment that it saw, and an amendment needs a quorum to hold the same
one.

**Fix.** A validator that hears of a rival with a lower hash takes that instead, so all come to hold the same. Both stay
on its disk, so it does no harm if a batch adopts the one that gave way. If the winner expires, the other is pending
again. The API still refuses a rival to an amendment that it holds. A command whose amendment was stored by even one
validator now waits to see which of the two is applied, since its own may still win.

**Cost.** A validator may fetch and judge several rivals. Each needs valid signatures, and the registrar's are counted
against its room as before.

**Test.** `of_two_amendments_that_each_reach_half_the_validators_one_is_applied`, in
`crates/protocol/tests/eras/councils.rs`. `an_amendment_that_gave_way_to_a_rival_is_applied_if_that_rival_expires`
guards the fix. The command's wait is in
`an_amendment_that_one_validator_has_stored_is_waited_for_although_the_rest_hold_a_rival`, in `crates/client/tests/hostile/one_word.rs`.
