# One stranger's waits ended all of a gateway's streams

**Status:** fixed.  **Found by:** an independent stress test.

**How it showed.** 125 requests a second for `settlement?wait%5Fms=…` ended every stream in every epoch, and over a quarter of other clients' reads got `recovering`.

**Cause.** The gateway knew a wait by the text `wait_ms=`, while the validator decodes names. So these waited on the one connection for reads, gave their turns back after 250 ms, and filled its 1,024 places.

**Fix.** The gateway has the route itself, with the validator's own parser. All who wait for an epoch share one request, and no request gives its turn back before its reply.

**Cost.** None.

**Test.** `any_number_of_waits_for_a_settlement_share_a_few_requests_however_they_are_spelt`.
