# A bundle multiplied each time that it was routed again

**Status:** fixed.  **Found by:** a review.

**How it showed.** In a test, a bundle whose two votes lay in two parcels of a slow lane took twice its places in the window.

**Cause.** A bundle waits for each parcel that holds one of its votes, and each slow parcel queued a whole copy of it. That could be sixteenfold at every step.

**Fix.** A request remembers the detours that each of its bundles has taken, and none is taken twice.

Our first version also dropped the bundles of answered requests at once, and not at the next beat. That changed the beats at which lanes rest, and took
[a test that passes narrowly](../load/replays-at-the-cutoff.md) from 781 ms to 814, over its limit. The fix does not need it, so we took it out.

**Cost.** A few bytes for each detour.

**Test.** `a_bundle_whose_copies_are_scattered_is_routed_again_only_once`, in `crates/protocol/src/epoch/tests/leftovers.rs`.
