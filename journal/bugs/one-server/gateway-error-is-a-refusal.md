# Python took a proxy's error for a validator's final refusal

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two proxies answered 429 in JSON, and good submissions were refused for good without reaching a
validator.

**Cause.** Any JSON object passed for a problem, and any problem with no retry time was final.

**Fix.** A problem needs a known code, and only the codes that every honest server would give are final.

**Cost.** A code that a later version adds counts as no answer.

**Test.** `test_a_gateways_error_is_not_a_validators_refusal`, in `clients/python/tests/test_one_liar_more.py`.
