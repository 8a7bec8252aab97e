# Unread downloads stalled a gateway's streams

**Status:** fixed.  **Found by:** an independent stress test.

**How it showed.** 120 pages of old entries a second, which nobody read, stopped every stream for as long as the flood lasted.

**Cause.** Slow reads gave their turns back after 250 ms, so they piled up on the one connection that also carried the streams' lines.

**Fix.** A read keeps its turn until its reply has come. The streams' newest line has turns and connections of its own, and old batches queue apart from other reads.

**Cost.** A gateway has at most 32 reads of one kind at its validator, so a slow link limits their rate.

**Test.** `slow_reads_keep_their_turns_even_after_their_client_has_left`, `whatever_may_be_read_from_the_archive_queues_apart_however_it_is_spelt`.
