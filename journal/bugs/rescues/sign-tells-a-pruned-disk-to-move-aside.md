# `rescue sign` told the operator of a good disk to move it aside, though an observer could fill the log

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every validator kept only its last 20 batches, an observer kept them all, and the anchor log had lost its disk. Each operator
ran `rescue sign --from` with that observer, and was refused for want of epoch 0. They moved their data folders aside, as the message said, and
60 receipts that one of those held were broken.

**Cause.** The command offered the log its own batches first, and gave up at the gap before it had asked any other server.

**Fix.** At such a gap it copies from the servers in reach, and goes on. If the log still waits for its roll call, the command says to sign again later. The advice to
move the folder aside comes last, after `--from`, and says what that costs.

**Cost.** None.

**Test.** `a_signer_that_keeps_little_refills_an_emptied_log_from_an_observer`, in `crates/tidemark/tests/disks/logs.rs`.
