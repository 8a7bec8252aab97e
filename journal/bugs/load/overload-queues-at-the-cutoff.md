# An overload leaves more in flight at the cutoff than the gate did

**Status:** open.  **Found by:** a review of the tests.

**How it showed.** When [the window](../../waiting-room.md) replaced the gate, some of the gate's tests were dropped, and the rest were given a clock that stood still. The clock moves again, and two limits are missed.

- In a fivefold overload of a model that carries 4,000 a second, the gate let at most 1,300 fly at the cutoff. The window lets over 1,600.
- If a fivefold overload finds the window open in an epoch's last third, a parcel later takes 17 s. The limit was 1 s.

**Cause.** The gate narrowed towards the cutoff. The window does not, and an open one stays open in the last third. We chose that, since [a late wave otherwise loses votes](../../waiting-room.md#what-each-part-gained). We have not tried to meet both aims.

**The gate's other tests.** Those of a shut gate, of links that slow down, and the two of lasting overloads have successors again, which pass. One of the door's leftovers has none, since the door is gone.

**Tests.** `in_an_overload_little_is_left_queueing_at_the_cutoff` and `it_is_gone_although_cutoffs_pass_meanwhile`, in `crates/admission/src/window/tests.rs`, are expected failures.
