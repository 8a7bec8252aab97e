# A revocation that was run again destroyed the key that had replaced it

**Status:** fixed.  **Found by:** an independent trial of the product, on real processes.

**How it showed.** A stolen key was revoked by a file that named it, and its worker got a new key. The file was then run again, which the command's help calls safe.
It exited with 0, and revoked the new key, which can never be registered again.

**Cause.** `revoke KEY` found the submitter by any key that it had ever had, and cleared the present one without comparing the two. `revoke NUMBER` did the same when it was
run again, as did `add OLD` followed by `revoke OLD`. `replace OLD NEW` overwrote a third key.

**Fix.** A file takes away only a key that it must have meant. `revoke KEY` does nothing if that key is gone. `replace KEY NEW` is refused if another key is in force.
`revoke NUMBER` is refused for a submitter that has had another key, and the error gives the line to write.

Nothing in the registry can tell an old `revoke 7` from a new one. The file's date could, but a copy of the file has a new date. So that order is refused, and not guessed at.

**Cost.** A program that revokes by number must name the key, once that submitter has had two.

**Tests.** `no_file_that_is_run_again_takes_away_a_later_key` and `a_later_key_is_taken_away_only_by_an_order_that_can_mean_no_other`.
