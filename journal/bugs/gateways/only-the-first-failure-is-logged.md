# A waiting gateway logged only its first failure

**Status:** fixed.  **Found by:** an independent test of the guides.

**How it showed.** Its last word was "connection refused", while the validator had long been up with a certificate that the gateway did not trust.

**Cause.** It warned once, whatever came later.

**Fix.** It warns whenever the reason changes.

**Cost.** None.

**Test.** `a_failure_is_logged_again_only_if_it_has_changed`.
