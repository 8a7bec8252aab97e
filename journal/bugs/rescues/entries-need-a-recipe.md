# Without a recipe, a few stray parcels keep a batch's entries from being computed again

**Status:** fixed.  **Found by:** the second reading of a changed test.

**How it showed.** A test had a disk with all of an anchored batch's parcels, and one to three that the batch had left out. It passed until [recipes](../../held-batches.md) replaced the search, and was then given a recipe.

**Cause.** With no recipe, a signer tried only all the parcels at once.

**When it matters.** A quorum signed the batch, and each of those has the recipe. So all of them must lose their key folders' copies, and every disk that had the batch as final must be lost too.
The header and results are still in the anchor log. The votes' fates are `unknown`, and they [may be listed again](lost-entries-are-listed-again.md).

**Fix.** When no recipe fits, it again drops lanes' last parcels, in up to 128 guesses. The search among digests stays deleted, so many strays still need a recipe.

**Test.** `and_from_those_and_a_few_although_every_recipe_is_lost`, in `crates/protocol/tests/eras/salvage.rs`. It was an expected failure before the fix.
