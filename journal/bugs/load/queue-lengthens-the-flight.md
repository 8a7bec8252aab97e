# A full waiting room made parcels slower than the gate had allowed

**Status:** fixed.  **Found by:** a review of the tests.

**How it showed.** At 1.35 times a model's capacity, with clients that queue for 2.4 s, a parcel took up to 612 ms. [The gate's](../../gate.md) limit was 600.

**Cause.** The window had an extra place for every 16 that wanted one. With that queue, those places added 187 ms to a goal of 400, and a beat came on top.

**Fix.** It has one for every 18.

**What failed.** Counting only those in the room left a narrow window unable to widen, and the model carried 79% of its capacity.

**Cost.** Long queues get a little less of the bottleneck. Five seeds of a wave with f frozen and one slow validator counted 99.76% on average, against 99.81%. Single seeds differ by more than that.

**Test.** `nor_does_it_cost_the_parcels_more_if_the_clients_will_queue`, in `crates/admission/src/window/tests.rs`.
