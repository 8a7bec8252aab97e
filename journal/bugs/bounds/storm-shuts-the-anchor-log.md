# A storm of calls shut readers and validators out of the anchor log

**Status:** fixed.  **Found by:** the large runs in the field, and then an independent test of overloads.

**How it showed.** With four times the calls, a log on one core served a fifth as many, and reset three quarters of new readers within 4 s. In the field a reader saw batches 52 s late, and validators' offers failed.

**Causes.**

1. A caller was dated by when the kernel's queue had last been empty. In a storm it never is, so after 5 s every caller seemed stale, and was closed.
2. The log could not tell a validator from a stranger. A validator's connection is idle between batches, so it was among the first to be evicted. Its offer of a large batch made its address the greediest. And the offer queued for a thread behind one turn of every address.

**Fix.** The kernel's queue has a known length, so a caller has come since the accept that many places before its own. That is its date now.

A validator shows a *pass*, which is its signature on the network's name. Its connections then count as an address of their own, with eight times the modest share, and go last. They are never asked to reconnect, and wait in the log's queues for one turn of all strangers together.
A liar gains only its own share. Whoever overhears a pass on a plain link can use up that one validator's share, and could as well cut the link.

| another way | why not |
|---|---|
| a port for validators alone | Every operator would have to set it, and without a firewall it can be flooded too. |
| standing for whoever brings a new batch | Only the first of 25 does, and a stranger can fetch the batch from a validator and be first. |
| the kernel's own date for each call | Reading it takes `unsafe` code, or time stamps on every packet of the machine. |

A validator that has no connection yet still calls among the strangers. But one validator's connection is enough to anchor, all keep calling, and each keeps what it gets.

**Offers that timed out.** The client rounded a batch down to whole mebibytes, so the 0.9 MB of a large run got 8 s, where the log waits 10. It now rounds up, and allows 18 s. We did not reproduce those timeouts, so we do not know which of these causes they had.

**Cost.** One reading of the clock for each call. At the log, one look at a header for each request, and at most one signature check for each connection. A read of old batches passes one more semaphore.

**Result.** On one core of a busy machine, the log served 39,138 of 144,001 calls, and then 42,463 of 575,978. It closed 1% of new readers within 4 s.

**Tests.** `in_a_lasting_storm_a_caller_is_dated_by_the_queues_length_and_not_by_the_storms`, `only_a_validators_genuine_pass_keeps_its_connection_in_a_storm`,
`no_crowd_evicts_or_renews_a_validator_whether_places_or_bytes_are_short`, `a_validator_that_fills_the_server_loses_its_own_connections` and `any_number_of_addresses_cost_a_validator_one_turn`.
