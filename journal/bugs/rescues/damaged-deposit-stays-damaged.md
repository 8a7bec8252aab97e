# Signing a rescue again did not mend a deposit that the anchor log's disk had damaged

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The one good disk signed, and a byte flipped among the parcels that it had left with the log. Nobody could copy them, so
`rescue submit` refused, however often everyone signed again. With `--without-the-rest`, 24 receipts were broken.

**Cause.** The log ignored a deposit that it already had, and never wrote a parcel that its index already named.

**Fix.** The log compares each chain that it is offered with its own copy. If they differ, and its own does not verify, it appends the parcels
that differ and points its index at them. It also replaces a deposit whose signature is damaged. A sound copy is never replaced, so a liar
cannot fill the disk by signing one header in many ways.

**Cost.** The log reads its copy of each chain that it is offered. If that differs, it verifies two chains instead of one.

**Test.** `signing_again_mends_what_the_anchor_log_has_damaged`, in `crates/tidemark/tests/disks/rescue.rs`.
