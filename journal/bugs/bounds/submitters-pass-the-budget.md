# Submitters' connections take memory outside the budget

**Status:** fixed.  **Found by:** a review.

**How it shows.** A connection that earns receipts was not charged for being open. 20,000 of them took about 550 MB, and each receipt let one hide another kilobyte, without any limit in all.

**Fix.** They cannot share the readers' budget, which 4,700 would fill. Each now has [a slot](../../serving.md#slots) of a fixed size, and what passes that is charged to a budget.

**Test.** `whatever_submitters_send_their_slots_add_up_to_a_bound`, in `crates/http/src/clients.rs`.
