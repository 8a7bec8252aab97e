# A liar whose URL is all that a reader knows can show it a rescue that was called off

**Status:** fixed: such a reader now says that it cannot tell. That it cannot tell is a limit.  **Found by:** a review.

**How it showed.** A quorum signed a rescue, but the anchor log never took it. A liar kept the files. A client that started from the liar's URL
was given a false log, which served that rescue. The client then called good, anchored batches replaced, and a follower told its caller to undo them.
A real observer dropped those batches, and stayed `behind` after the lie had stopped. None of them accepts a false batch or receipt.

**Cause.** Only the log can say that a rescue has happened, and such a reader knows no log but the one that it was told of.

**What was tried.** `tidemark verify` and `check_promise`, which give verdicts, [say that they cannot tell](../one-server/commands-trust-a-named-log.md).

**Why the other reads must still fail.** Take two runs. In one the rescue was called off, and the server lies. In the other the log has taken it, the
server is honest, the rescued mesh has yet to make a batch, and a validator that slept through it serves the old ones. The reader can be sent the same
bytes in both. A reader that trusts the old batches in the first therefore trusts replaced ones in the second.

**Our wrong conclusion** was that the reader must let the batches go in both. The same two runs show that it may not call them replaced either.
There is a third answer, which is right in both.

**Fix.** Such a client's reads fail with `MaybeReplaced`, whose message begins "cannot tell". Its follower stays where it is, and goes back only
once a batch of the rescued mesh proves the rescue. We did not simply rename the follower's error: a caller that undoes batches on `Replaced` would then
have missed a real rescue.

An observer waits for the same proof. Meanwhile it says `behind`, keeps its batches, and serves only those that it has seen anchored. The rule for a log that has lost its
disk would not do: it doubts only the last item of a list, and a liar can add junk after the rescue. So the observer doubts the last item that verifies.

**What remains.** The liar denies that reader service, as it could by saying nothing. Use a `mesh.json` that names the real log. An observer also needs
one if a real rescue undoes a change of committee, and the old committee needs its entries to go on: until the proof comes, it offers them to the new one.

**Tests.** `a_log_that_one_validator_names_cannot_void_a_batch_with_a_rescue_that_was_called_off` and
`a_follower_goes_back_on_such_a_logs_word_only_once_the_rescued_mesh_has_signed`, in `crates/client/tests/hostile/eras.rs`. The first used to demand
that the batch be returned, which the proof rules out.
The observer's are in `crates/protocol/src/follower/tests/hearsay.rs`.
