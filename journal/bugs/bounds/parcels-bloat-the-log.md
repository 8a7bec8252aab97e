# Strangers' lists of parcels took the anchor log to 480 MB

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Six strangers each posted 47 MiB to `/v1/parcels`, again and again. The log grew to 480 MB, and the reference promises 300.

**Cause.** The log decoded each whole list before it checked anything, and an empty parcel takes more room to hold than to send. It also
decoded them on its readers' threads, and so besides the two offers of batches that it allows at a time.

**Fix.** It refuses a list that is longer than any lane before decoding it, and lists of parcels take their turn with the other offers.

**Cost.** A signer's parcels may wait behind other offers. The same flood now peaks at 380 MB, where it reached 545. That is what bodies of
this size cost on `/v1/batches` too, and is still over the 300.

**Test.** `a_list_of_more_parcels_than_a_lane_can_have_is_refused_before_it_is_decoded`, in `crates/tidemark/tests/strangers/offers.rs`.
