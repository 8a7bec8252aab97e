# A flood from many addresses could keep a validator's introductions out for half a minute

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** `a_flood_from_many_addresses_does_not_keep_a_validators_news_out` failed by chance. None of a validator's 20 introductions was
heard in 30 s, and 1,605 of the strangers' were.

**Cause.** An introduction waited for seconds in one line with the strangers', and [random eviction](many-addresses-evict-validators.md) ended most
calls in that time. An address has only one call in that line at a time, so calling again added few chances.

**Fix.** A caller that proves the key of a validator, in [any era that the listener knows](later-validators-wait-behind-strangers.md), waits only behind other such validators, one call from each.

**Cost.** Up to twice as many introductions are checked each second. A newcomer whose key the listener does not know [still takes its chances with the
strangers](newcomers-wait-behind-strangers.md).

**Test.** `a_validator_whose_key_is_known_does_not_wait_behind_strangers`, in `crates/node/src/peers/crowds.rs`.
