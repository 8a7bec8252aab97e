# Steady TLS calls passed for strain, although nobody waited

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** One address with no key kept 300 calls going at each of two validators of four, which made about 1,800 a second. Voters on new connections to those two had their receipts within 0.21 s.
Yet both showed `Accept`, `Handshake` and `Stale`, and "3 of 3" was withheld. With one call at a time it was published.

**The promise.** D106.

**Cause.** `Port::poll_accept` dated each caller from when the kernel's queue was last empty, and counted as ahead of it all who were accepted since. A short queue that never emptied so passed for one that was seconds long, and full.
The queue for handshakes went by the same date.

We found a cheaper way while fixing it. One caller that stayed silent for 5 s, and then spoke, showed `Stale`.

**Fix.** One address's callers [wait in its own lobby](../bounds/one-address-shuts-the-tls-port.md), so the kernel's queue empties, and that wait is no sign. Nor is a caller's own silence.
A run of 1,024 accepts shows dropped calls only if the server stopped accepting meanwhile, so a burst that it takes as fast as it comes shows nothing.

*Not built:* a sign only when a caller that has waited then votes. A flood that let no voter through would leave none, and the epoch could give a wrong result.

**What is left.** It takes 128 addresses, or 16 submitters' fresh votes, to fill the queue. The server then cannot tell a kernel's queue that never empties from one that is full, and reports strain.
Whoever can do the first can do the second at the same price, so an exact reading would not help.

**Tests.** `a_caller_that_is_silent_until_it_is_stale_is_no_sign_of_strain`, and `tests/known/run steady-calls-pass-for-strain`.
