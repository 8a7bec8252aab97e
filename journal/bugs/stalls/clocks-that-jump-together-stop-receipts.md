# If all clocks jump ahead together and are put right, receipts stop until that time comes

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** Every wall clock was [set 300 s ahead for a while](clocks-ahead-together.md). The epochs in between became final as gaps, so the mesh gave no receipts until they had passed.

**Why no fix is complete.** Take two runs. In one, all the machines are suspended for 300 s, so that their steady clocks stop. In the other, all their wall clocks jump by 300 s. Each validator
sees exactly the same in both. In the first, the mesh must resume within two epochs, with final gaps for what it missed. So it does in the second, if the clocks stay wrong for that long. And an
epoch never gets a second batch.

**What was not tried.** A validator believes a jump after 1.5 s. It could wait for up to an epoch, which would ride out only the shortest mistakes, and delay every real resumption.

**Test.** `a_mesh_whose_machines_were_all_suspended_resumes_within_two_epochs`, in `crates/protocol/tests/eras/delays.rs`, is the first run. The second,
`and_so_does_one_whose_clocks_were_all_ahead_once_they_are_put_right`, is expected to fail.
