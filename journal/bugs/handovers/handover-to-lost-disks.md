# `amend submit` handed over to validators that had lost their disks

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two newcomers signed, and then had their disks replaced. `amend submit` gave no warning. The new committee of four never had a
quorum, and the mesh stopped for good.

**Cause.** A signature says that its validator is ready, but may be a day old. The command asked only the validators that stay, and only about
their shares and versions.

**Fix.** It asks the newcomers too, and counts any validator that is `recovering` as benched.

**Cost.** The command refuses for a few epochs after a validator's disk is replaced, unless it is given `--allow-benching`. A validator that had signed
and did not answer was [at first still taken at its word](handover-to-signers-that-are-down.md).

**Test.** `so_does_a_newcomer_that_has_lost_its_disk_since_it_signed`, in `crates/tidemark/tests/operators/key_folder.rs`.
