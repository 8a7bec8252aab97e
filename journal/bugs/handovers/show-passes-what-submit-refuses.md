# `amend show` passed a change that `amend submit` refused

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Two of the next four were down. `show` warned of that, but said "It has all that it needs", and exited with 0.

**Cause.** It went by the signatures and the expiry alone.

**Fix.** It also fails for whatever `submit` would need `--allow-benching` for.

**Cost.** A script that runs `show` before `submit --allow-benching` must allow for status 1.

**Test.** `a_share_that_its_validator_cannot_read_is_named_is_not_signed_for_and_benches_it_openly`, in `crates/tidemark/tests/operators/key_folder.rs`, which used to demand status 0.
