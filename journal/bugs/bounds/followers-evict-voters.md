# At a full server, followers took the places of voters

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** A validator had 512 places, and 250 lone submitters voted in every epoch. Once 1,000 others followed `/v1/stream`, nearly every vote found its connection closed.
No vote was lost, but each paid for a handshake. Strangers who wait for a statement do the same. With the usual limits it takes over 25,000 voters, since strangers' memory has room for about 5,000.

**Cause.** A connection with an open request was worth more than an idle submitter's, and a stream's request never ends.

**Fix.** When places are short, a connection that has sent no submission goes before an idle voter, whatever it waits for. When memory is short nothing changes, since an idle voter's holds none of that.
Evicting a connection that has only read is no longer a sign of strain, since it costs no vote. Strangers at enough addresses could bring that sign about by reading slowly.

**Cost.** Followers who do not fit evict each other, and resume from their epochs.

**Tests.** `followers_do_not_take_the_places_of_voters_at_a_full_server` and `evictions_are_a_sign_of_strain_only_if_they_may_cost_a_vote`.
