# An honest `unbundle` uses up a member's round

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** Members of a crowd had lost their records, and sent a second hash in one bundle with a new vote, 6 s before the cutoff. With one validator of four frozen, 9 and 10 of 24 new votes ended as `Unavailable`, and were not counted.
All f faulty validators must be among a member's first f + 1, so this matters only to small committees.

**Promise.** In a healthy mesh, [liars cannot make a vote late](../../../docs/api.md#in-a-large-crowd) unless it was sent in the epoch's last 2 s.

**Cause.** `unbundle` has no retry time, so `failover/member` takes that try for a failed one of the f + 1, and does not offer that validator the claims that it has signed alone. The round is then in vain, and is taken for an overload.

**Fix.** `unbundle` counts as a refusal for the time being, so that validator is asked again at the next step.

**Test.** `tests/known/run unbundle-uses-up-a-members-round`.
