# One key decides an open project if nobody else votes

**Status:** not a bug.  **Found by:** a review.

**Why it is right.** A result is the hash of a strict majority of the distinct submitters, and one of one is such a majority. Every result comes with its proved
numbers of backers and submitters, so no reader is told more than is true.

| considered | why not |
|---|---|
| demand two votes, or a majority of all who may vote | a hash with a strict majority of its submitters would be marked as no consensus |
| have `agreed` ask for two backers by default | it would give an older hash as the last, or none in the README's run with one key. Anyone with two keys would still decide |
| restrict founding projects by default | a network that is founded as the guide says would refuse every vote |

How many backers are enough depends on who holds keys, which only the registrar and the reader know. They can [restrict the project](../../../docs/registry.md#open-and-restricted-projects),
and [ask for more](../../../docs/readers.md#choose-how-many-backers-you-need).

**Test.** `a_true_result_is_passed_over_if_it_has_too_few_backers_or_is_too_old`.
