# One fate that could not be proved hid all those beside it

**Status:** fixed.  **Found by:** a tester, by reading.

**How it showed.** `submit --keys --wait` would print "its fate is not known" for every resumed vote, or all that were read together, if one batch was out of reach.

**Cause.** It asked through a call that gives all the fates or one error.

**Fix.** `Fleet::each_fate` gives each claim its own result, and keeps those that an earlier batch has settled. That costs nothing.

**Test.** `a_fate_that_cannot_be_proved_hides_no_other`.
