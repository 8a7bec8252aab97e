# A fleet that was quiet during a handover made its next vote late

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** All the validators had been replaced. It tried the leavers for 10 to 14 s before it asked the anchor log.

**Cause.** Only a client's first request asked the log early. Any other first spent its whole patience.

**Fix.** Every request asks the log once f + 1 validators have given it no valid reply, and moves on as soon as the client knows that their era is over.

**Cost.** In an outage or an overload, each client asks the log once in 20 s.

**Tests.** `a_client_that_was_quiet_during_a_handover_does_not_wait_the_leavers_out`.
