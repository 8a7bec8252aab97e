# A reload swapped a good certificate for a broken chain

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With no line feed between two certificates, or a line missing from the second, the server said that it had reloaded, and no client accepted it.

**Cause.** The PEM parser skips what it does not recognise, and only the first certificate was parsed further.

**Fix.** `read_certificates` reads a joined file in full, and parses and counts every certificate. A chain with a fault is refused.

**Test.** `tests/known/broken-chain-replaces-good-one.py`.
