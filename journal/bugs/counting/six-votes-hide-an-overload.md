# An overload went unseen if every key sent six votes

**Found by** an independent test of troubled epochs, before they were released.

**How it showed.** A calm epoch counted 54% of its votes, and signed "1 of 1" against 20.

**Cause.** Only a key's first five votes were ordinary, and a larger bundle was extra as a whole.

**Fix.** A key's first bundle is ordinary, whatever its size. It costs nothing.

**Test.** `a_submitters_first_bundle_is_a_sign_although_it_has_more_than_a_few_votes`.
