# A gateway in front of an observer looked healthy

**Status:** fixed.  **Found by:** an independent test of the guides.

**How it showed.** `/readyz` was 200, and every vote got `recovering` for ever.

**Cause.** The gateway looked only for the anchor log.

**Fix.** It exits and names the setting if the server has no key.

**Cost.** None.

**Test.** `a_gateway_that_is_pointed_at_an_observer_says_so`.
