# Strangers who send many large bodies take the anchor log past its stated memory

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** Six to twelve strangers kept posting 48 MiB each. The log grew by 335 to 425 MB, where the reference says under 300.
It stayed at that, and went on anchoring.

**Cause.** Not known for certain. A body is counted while it is held, but the allocator keeps freed memory for 200 ms, and on a fast
link many bodies are dropped in that time.

**What was tried.** A list of parcels is now refused before it is decoded if it is too long, which brought the peak down from 545 MB.
Reserving a long body's room at once, so that it is not copied as it grows, changed nothing, and was not kept.

**Test.** `many_large_bodies_at_once_do_not_cost_the_anchor_log_300_mb`, in `crates/tidemark/tests/strangers/offers.rs`, is expected to fail.
