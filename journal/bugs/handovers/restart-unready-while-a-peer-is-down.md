# After a mere restart, a validator stayed `voting` while a peer was down

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A retired key had epochs without attestations. One validator of four restarted on a sound disk while
another was down, and was not `ready` until that one came back.

**Cause.** [The search for old attestations](ready-before-attestations.md), which was never released, began anew at each
start and needs a quorum of the others.

**Fix.** The file `attestations.sought` says how far a search has got, and counts unless the disk turns out old or
damaged. The search also counts each URL once, and leaves a silent server out for 30 s, since a departed one held up
every page.

**Test.** `a_restart_awaits_the_others_again_only_if_the_disk_is_old_or_damaged`, in
`crates/history/src/attesting/tests.rs`.
