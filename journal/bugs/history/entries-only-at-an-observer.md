# Entries that only an observer or a long-retired validator had never came back

**Status:** fixed.  **Found by:** the outside check.

**How it showed.** Every validator lost its disk, and an observer had the whole history. After the rescue the validators stayed
without it, or gave it up. Validators that had left two eras before were not asked either.

**Cause.** A validator knew only the URLs of the last two committees. Anyone may run an observer, so no list can name them all.

**Fix.** The validators of every era are asked. A validator also publishes what it cannot find, at `/v1/wanted`, and every process
without a seat asks for that once an epoch and sends what it has. Offers are verified like any answer. Nothing is given up until
none has come for two epochs.

**Cost.** One request an epoch from each observer to each validator. A stranger can have ten offers a second checked while batches
are wanted. A batch of over 1,000 KiB does not fit in an offer, so the observer must then be named in `directory`.

**Test.** `entries_that_only_an_observer_has_come_back_after_every_disk_is_lost`, in `crates/tidemark/tests/disks/offers.rs`;
`entries_are_not_given_up_while_a_stranger_is_offering_them`, in `crates/protocol/src/follower/tests/holes.rs`;
`a_new_disk_fetches_old_batches_from_validators_that_left_two_eras_ago`, in `crates/protocol/tests/eras/histories.rs`.
