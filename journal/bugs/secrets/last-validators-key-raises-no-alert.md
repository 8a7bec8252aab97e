# A second process with the last validator's key raised no alert

**Status:** fixed.  **Found by:** a review.

**How it showed.** `TidemarkDuplicateKey` stayed silent, although another process ran with the key.

**Cause.** A peer reported a duplicate only when its call replaced a connection. The last validator calls nobody. It only knocks, and a knock is ignored while the link is live.

**Fix.** A peer echoes on its link where each knock came from. A validator counts that as a report if the link has been live for 10 s, since it has then had no cause to knock.
The peer cannot judge by the address, which a proxy or a NAT may change.

**Cost.** Only peers that have this fix report it. Earlier ones ignore the echo, so the format between peers is unchanged. A thief who never connects is still not noticed.

**Test.** `a_validator_that_calls_nobody_is_told_of_a_second_process_but_not_of_its_own_knocks`, in `crates/node/src/peers/tests.rs`.
