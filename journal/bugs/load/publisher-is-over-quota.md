# A key that was assigned 2,000 projects could put only 64 claims in a lane

**Status:** fixed.  **Found by:** a trace with keys like a price publisher's, of which 46% was refused.

**Cause.** Two rules stopped such a key. Its allowance was capped by `submitter_quota`, whatever it was assigned. And an owner stopped packing for a key that had
more submissions in the lane than the lane had parcels left, which is under 2,048, since each submission might have taken a parcel of its own.

**Fix.** The cap is one quota for every 32 assigned projects, or part of 32. So nothing changes for a key with 32 or fewer, and operators who lower the quota
still lower every allowance. Raising the default quota would have given as much to every key with no assignments.
Parcels are counted against a key only once the lane has used half of them, since no key can have taken more than are left before then.

**Cost.** A registrar who assigns a key many projects now lets it add that much to each batch. This is a rule of lanes, so an older validator takes
a parcel with more than a quota of one key for a liar's. Validators must upgrade together. Every stored parcel keeps the new rule too.

**Test.** `a_key_that_is_assigned_two_thousand_projects_gets_two_receipts_for_each_from_one_lane`, in `crates/protocol/src/epoch/tests/bundles.rs`.
