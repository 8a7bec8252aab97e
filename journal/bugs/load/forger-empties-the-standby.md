# A forger could push every honest vote off the standby

**Status:** fixed.  **Found by:** an audit of the known bugs, and then shown on real processes.

**How it showed.** During a short outage, one client with no key sent 15 MB of junk. None of the 200 honest votes that had been refused was packed when the quorum returned.

**Cause.** The standby kept votes unchecked, and dropped those that came last in its ring. Every refusal for want of a quorum returned its deposit, so the junk was not even slowed.

**Fix.** The first 4,096 are still kept as they come. Any more must prove their signatures, and stay within their key's allowance. The refusal waits for that check, and a forgery's deposit is not returned.
The code is still `no_quorum`, since a validator in an outage may have an old registry.

**What else we weighed.**
- *Charge every stranger in an outage, and check nothing.* A displaced crowd is all strangers, and would be told `busy`.
- *Check them all.* A key that the validator has not heard of would never be kept, and a small network's refusals would wait for a worker for nothing.
- *Keep half unchecked.* 65,536 forgeries would hold up the sweep for 5 s.

**Cost.** In an outage under a crowd, each vote's signature is checked twice: once to be kept, and once to be packed.

**Beside it,** a vote that was refused in the 2.5 s before its epoch was not kept at all. It is now.

**Tests.** `crates/protocol/src/epoch/tests/standby.rs`.
