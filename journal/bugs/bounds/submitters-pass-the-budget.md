# Submitters' connections take memory outside the budget

**Status:** open.  **Found by:** a review.

**How it shows.** A connection that earns receipts is not charged for being open. 20,000 of them, which is the most, take about 550 MB, as the reference says.

**What was tried.** Nothing in code. If they were charged, 4,700 would fill the budget and evict each other, where 20,000 are promised. Both could hold only if a connection took a quarter of the memory.

**Test.** `submitters_connections_count_in_the_budget`, in `crates/http/src/clients.rs`, is expected to fail.
