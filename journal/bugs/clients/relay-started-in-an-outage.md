# A relay that started during an outage posted no earlier batch

**Status:** fixed.  **Found by:** a tester, by reading.

**How it showed.** While the mesh had no quorum, a new relay left attested batches unposted.

**Cause.** It began by asking for the latest batch, which nobody names then. And a failure to read newer batches kept it from reading older ones.

**Fix.** It then starts from the anchor log's end, and reads back whether or not it can read on.

**Test.** `contracts/test/outage.test.js`.
