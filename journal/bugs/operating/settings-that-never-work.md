# Settings that could never work were taken, and ordinary ones were not

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A peer's IPv6 address with no port was accepted, and never reached. A genesis could have control characters in its names. An optional variable that was set but empty stopped the start.

**Cause.** The address's last part passed for a port. Only the ceremony checked names. The parser took an empty variable for a value.

**Fix.** A peer's host must be a name, or an IP address with brackets if it is IPv6. `init` refuses such a name, unless the key has voted. An empty variable counts as unset,
but for `TIDEMARK_NETWORK`, whose absence would drop a check.

**Cost.** An IPv6 address that had its port but no brackets worked, and is now refused.

**Test.** `crates/tidemark/tests/upgrades/settings.rs`.
