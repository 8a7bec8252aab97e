# While agreements lagged, TypeScript sent nothing for the last open epoch

**Status:** fixed.  **Found by:** an independent test of the clients, by reading.

**How it showed.** With a key or a name from an amendment, a vote failed as `unavailable` when the latest batch was three epochs old, although validators took that epoch's votes.

**Cause.** A rescue can undo the amendment that the latest batch applied, so a header's numbers were not used for the epoch that it opens. That was so even if it applied none.

**Fix.** Only a header that applies an amendment stops one epoch short. The tests' forged headers had put each amendment in force in all the open epochs at once, and now do as real ones do.

**Cost.** None.

**Test.** "an added key votes in the last epoch that the latest batch has opened".
