# At a full server, followers take the places of voters

**Status:** open.  **Found by:** an independent test of the core.

**How it shows.** A validator had 512 places, and 250 lone submitters voted in every epoch. Once 1,000 others followed `/v1/stream`, nearly every vote found its connection closed.
No vote was lost, but each paid for a handshake. Strangers who wait for a statement do the same. With the usual limits it takes over 25,000 voters, since strangers' memory has room for about 5,000.

**Cause.** A connection with an open request is worth more than an idle submitter's, and a stream's request never ends.

**Why it is still open.** We have not tried a fix. The plain one ranks a stranger's long request below an idle voter, when places are short and not when memory is.
But an evicted follower comes straight back and evicts another, and each such eviction would count as strain. Followers should be refused a place, as they are when memory is short.

**Test.** `followers_do_not_take_the_places_of_voters_at_a_full_server`, which is expected to fail.
