# A validator forgot dead gateways in a restart, and missed retired ones for ever

**Found by** an independent test of troubled epochs, before they were released.

**How it showed.** After a power cut, an epoch in which no gateway ran was calm, and signed "1 of 1" against 20. And once gateways were stopped for good, every epoch was strained.

**Cause.** A validator knew of its gateways only from the reports that it had heard since its start.

**Fix.** While no gateway reports, it calls its own public URL four times a second, until that answers. It does so from its start, unless the URL is its own address. Gateways that the network does not publish [are not missed](unpublished-gateways-are-not-missed.md).

**Test.** `a_validator_that_starts_without_its_gateway_misses_it_until_its_url_answers`.
