# `registry apply` failed in a short outage, and its amendment took effect all the same

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The amendment had been handed in. The anchor log restarted, and two validators of four were down for 25 s. The command exited with 1, and the amendment was applied afterwards.

**Cause.** A server that may be behind now ends an idle stream. When all had done so, the follower gave an error where it used to wait, and `amend` passed that on.

**Fix.** `amend` asks again each second. Only a rescue that replaced the batches it has read, or two rival batches, end the wait early.

**Cost.** `registry apply` and `amend submit` also keep waiting while every server is down, once the amendment is handed in.

**Test.** `an_amendment_that_was_handed_in_is_waited_for_through_an_outage`, in `crates/client/tests/hostile/one_word.rs`.
