# Strangers who sent many large bodies took the anchor log past its stated memory

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Six to twelve strangers kept posting 48 MiB each. The log grew by 335 to 425 MB, where the reference says under 300.
It stayed at that, and went on anchoring.

**Cause.** The budget of 140 MiB missed three things.

- Memory that had been freed. The allocator keeps it for 200 ms, even the largest blocks when it has background threads, as ours does. On a fast link several
  bodies are dropped in that time, and their budget is given to new ones at once. That is why reserving a body's room beforehand had not helped.
- A body that a thread was still working on, after its connection had been closed.
- What two threads decoded from two bodies, before anything in them was checked.

**Fix.** A body that outgrows 1 MiB gets pages of its own from the operating system, which has them back the moment that it is dropped. Its charge
stays with it until then. Long offers are decoded one at a time, on a thread of their own. A long list of results is decoded only if a quorum
has signed the header before it, and that header gives its length.

| what strangers keep posting | growth before | after |
|---|---|---|
| 48 MiB of nonsense, as batches | 432 MB | 145 MB |
| a parcel with 48 MiB of submissions | 419 MB | 261 MB |

These are single runs of 12 s, in the test profile.

**Cost.** A new dependency, `memmap2`. A batch with over 20,000 results has its signatures checked each time that it is offered, and offers of 2 MiB or more
wait for each other.

**Test.** `many_large_bodies_at_once_do_not_cost_the_anchor_log_300_mb` and `nor_do_offers_with_a_million_results_that_nobody_signed`, in
`crates/tidemark/tests/strangers/offers.rs`.
