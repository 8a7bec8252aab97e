# A server with 3,500 to 5,000 followers refuses more, or ends some streams

**Status:** open. No fix keeps both promises.  **Found by:** a review.

**How it shows.** Once a server has been full for 10 s, an address with no stream takes a place by lot, and may so end another address's only stream.

**Cause.** Two [promises](../../../docs/promises.md) contradict each other. One says that followers past a server's room get `busy`, and evict none, save at an address that holds more. The other says that a full server turns no new client away.

Each stream takes memory for as long as it lasts, and memory is bounded, so a server has some number of places. Let that many addresses hold one each, and never leave. One more address now asks, as often as it likes.
If it is always refused, the second promise is broken for good. If it ever gets a place, an address has lost its only stream, which breaks the first.

**What we chose.** We have [built both](followers-evict-each-other.md), and kept the turns. A follower that is cut off loses no batch, since it can resume from its epoch at any server.

**A wrong step.** For a while we called the first promise kept, since one stream is more than none. But read so, it would protect no follower from any new address.

**Tests.** `an_address_keeps_its_only_stream_however_long_the_server_is_full`, in `crates/http/src/audience.rs`, is an expected failure.
`readers_past_the_limit_are_refused_and_evict_none_that_came_before` and `more_addresses_than_places_take_turns_and_do_not_evict_each_other_for_ever` show what does hold.
That new connections can be closed or refused under a flood is [another matter](many-addresses-keep-out-large-requests.md).
