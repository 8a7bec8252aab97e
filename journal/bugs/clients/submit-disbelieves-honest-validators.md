# After a handover, `submit` threw away honest receipts

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** With the log down and a slow link, `submit --key` tried for 15 s and failed a vote that counted.

**Cause.** A server was marked as unable to prove its era before its handovers had been read. The command gives that reading 250 ms and then drops it, which left the mark for 20 s. Meanwhile the server's receipts could not be verified.

**Fix.** Only a whole answer that proves nothing counts against a server. The question to the anchor log that follows has a task of its own, so that it is not lost in the same way.
TypeScript marked a server that was merely busy, and no longer does.

**Cost.** A liar that never finishes its handovers is asked again after each of its replies, as was one that refused them.

**Test.** `a_validator_whose_news_we_stopped_reading_is_asked_again`, and "a server that was too busy to tell of a handover is asked again".
