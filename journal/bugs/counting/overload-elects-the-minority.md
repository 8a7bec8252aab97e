# An overload gave projects the hash of a minority

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** With slow syncs and a short lead, about 1,200 of 6,000 projects that were split 3 to 2 got the hash of the two. No validator was down.

**Cause.** Attendance did not ask whether timely votes were being turned away.

**Fix.** [Troubled epochs](../../troubled-epochs.md): validators report strain, and a hash then needs a lead that the absent keys cannot explain.

**Cost.** See [the design](../../troubled-epochs.md#what-it-costs).

**Test.** `strain_at_more_than_f_validators_withholds_a_close_result`, in `crates/protocol/tests/counting/overloads.rs`.
