# A thawed validator answered its peers' old calls before their live ones

**Status:** fixed.  **Found by:** a crowd in the field, and then the logs of a small mesh.

**How it showed.** After a freeze of 36 s, a validator that was short of processor time took 6 s or more to get its links back. If the quorum needed it, that epoch counted nothing.

**Cause.** Its socket held every call that had been made meanwhile, and each got a handshake.

**Fix.** When many calls wait, all get a QUIC retry. [The figures](../../epoch-of-the-return.md).

**Test.** `calls_that_were_given_up_during_a_pause_get_no_handshakes`, in `crates/node/src/peers/listen.rs`.
