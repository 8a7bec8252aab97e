# The contract kept a batch that a rescue gave up, and refused the one that the mesh served

**Status:** fixed.  **Found by:** a review.

**How it showed.** A batch is anchored and attested. Then the log and every server in reach lose it, and a rescue makes another for its epoch. The contract kept the old one, or took it later.

**Cause.** Both were attested, and to the contract the second looks like a forged rival.

**A wrong guess.** We wanted the contract to take the second, which no contract can safely do. But the first was the true result.

**Fix.** The rescued mesh [gives up such epochs](../../given-up-epochs.md), and attests nothing for them. The contract is unchanged, and has the true batch or none.

**What is left.** If the lost batch was a handover to another key, and was posted, deploy another contract.

**Test.** "every agreed batch reaches the contract and reads as in the mesh, through a handover and a rescue", in `contracts/test/devnet.test.js`, and `what_stands_in_for_a_lost_batch_says_so_and_proves_no_vote_absent`.
