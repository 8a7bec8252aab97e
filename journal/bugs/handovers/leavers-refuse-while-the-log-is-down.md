# Once every founder had left, their URLs could refuse a new client's vote while the anchor log was down

**Status:** fixed.  **Found by:** a review.

**How it showed.** A client started from a `mesh.json` that named only founders. All had left, and whoever had their URLs answered `revoked`.
The anchor log was down, and the client gave up its vote. They could likewise call a final batch "not final", or an old one the latest.

**Cause.** Nobody whom the client could reach told it of the handover, and it took that silence for proof that there was none. We first thought
that a sound mesh whose log is down sounds just the same. It does not: it can show a final header that leaves the present epoch open, under its own era.

**Fix.** While the log is silent, both clients want such a header before they believe what f + 1 validators say without proof. Without
one, a submission is unanswered, and a read fails. While the log answers, it is trusted to tell of handovers, as before. The header
need not be called the latest, which validators on slow links often decline to do.

**Cost.** While the log is down, each refusal and each "not yet" takes one more request. If the mesh is over two epochs late as well, a
client gets an error in their place. A client that knows only leavers still cannot deliver its vote until the log is back.

**Test.** `nor_can_they_while_the_log_is_down_although_every_founder_has_left` and the next three, in `crates/client/tests/hostile/eras.rs`, and
`test_so_is_a_refusal_while_the_log_is_down` and the next, and `test_leavers_cannot_refuse_a_read_for_good_while_the_log_is_down`, in `clients/python/tests/test_one_liar_more.py`.
