# A fleet with a full store downloads 4 GB a day, however few keys it has

**Status:** open.  **Found by:** a review.

**Cause.** It deletes a receipt only after it has read the whole batch that honoured it.

**What would fix it.** A small fleet could ask for a proof of each vote, which [costs a large one ten times the bytes](../../building-on-it.md#a-store-that-stops-growing).
No vote or answer depends on that, and we had no time for it.

**Test.** `a_fleet_of_one_key_deletes_a_receipt_without_downloading_its_whole_batch` is expected to fail.
