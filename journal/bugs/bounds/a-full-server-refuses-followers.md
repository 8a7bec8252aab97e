# A server with 3,500 to 5,000 followers refuses more, or ends some streams

**Status:** not a bug.  **Found by:** a review.

**Why.** Each stream takes memory for as long as it lasts. So a server with bounded memory must refuse a stream or end one, and [the promise](../../../docs/promises.md) says which: followers past its room get `busy`, and addresses take turns.
That new connections can be closed or refused under a flood is [another matter, and open](many-addresses-keep-out-large-requests.md).

**Tests.** `readers_past_the_limit_are_refused_and_evict_none_that_came_before` and `more_addresses_than_places_take_turns_and_do_not_evict_each_other_for_ever`.
