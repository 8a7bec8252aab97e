# A share behind a symbolic link was logged as erased, and stayed

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `coin.share` was a link to an encrypted disk. After a handover only the link was gone.

**Cause.** Reading followed the link, and erasing did not.

**Fix.** The file is erased first, and then the link. If that fails, the validator warns and keeps trying, as for any share.

**Cost.** A crash between the two leaves a dead link, which is reported as a fault of the key folder until someone deletes it.

**Test.** `a_retired_share_is_erased_although_it_lies_behind_a_link`, in `crates/tidemark/tests/operators/leavers.rs`.
