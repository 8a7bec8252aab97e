# Followers that merely stayed were evicted, because their pings added up

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** 2,000 followers of the anchor log pinged every 2 s. After 65 s it closed 105 of them, with no other reader there.

**Cause.** A connection is charged the most memory that its bytes could have cost, and every byte was taken for a compressed header, for ever.

**A fix that would have been unsafe** is never to charge for pings. A cached header keeps alive the buffer that it came in, so 128 tiny headers,
padded with pings, could keep megabytes and be charged for almost none.

**Fix.** Pings, acknowledgements and single settings are not charged as they come. When any other frame follows, the last 32 KiB of them are, as a body is.
This replaces the rule that excused acknowledgements by the length of the stream.

**Cost.** The buffer of a connection's last request may go uncharged. A connection that keeps making requests is still charged for them all.

**Test.** `pings_and_acknowledgements_are_charged_only_if_a_header_could_keep_them_in_memory`, in `crates/http/tests/hidden_costs.rs`.
