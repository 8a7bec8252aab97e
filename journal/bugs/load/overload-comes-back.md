# An overload came back a few seconds after the flood had gone

**Status:** fixed.  **Found by:** the project's independent checker.

**How it showed.** In about half of the runs of `tests/checker/run --overload 1`, validators still told its clients `busy` over two epochs after
the flood had been killed. We replayed that scene alone, and read the metrics every second. For three seconds after the flood, nobody was refused.
Then over 10,000 submissions came at once, and the gates jammed again.

**Cause.** They were the ordinary load. Its connections are shared by many submitters, so all through the overload they had waited for their turns
to be read. Once the flood had gone, each validator first had to close about 4,000 of its connections, on a seventh of a core. Only then did it read that backlog.

The door is there to keep such stale requests from filling the gate, and it failed in three ways.

1. Since [the fix for late waves](gate-refuses-a-late-wave.md), it forgot its limit 2 s after the gate's last refusal. That was before the backlog was read.
2. A request was stale only if it had waited a second since its connection was accepted. But connections had waited up to 9 s before that.
3. Its limit was half of what was waiting at that last refusal. If the gate had then allowed a long queue, half of that was enough to jam it again.

The Rust client added to the backlog. When it gave up on a connection that had been silent for 12 s, it sent all its requests again on a new one,
outside the retry budget. That was 4,000 to 12,000 requests in each run.

**Fix.** The limit applies to every backlog that began during an overload or within 2 s of it, however late it is read. A later wave is queued as before.
Once the last refusal is 2 s old, the limit is 128, which is half of what the gate always allows. The wait to be accepted counts.
The client sends a request again on a new connection only if the old one failed within 4 s.

These are runs of that scene alone, on a busy machine, with a load average of two to eight times its cores.
It was least loaded for the last row.

| | runs | the last `busy` to one of the checker's clients, after the flood had gone |
|---|---|---|
| before | 5 | 5.2 to 8.6 s, where 6 s are allowed |
| with 1 and 2 mended | 8 | at most 1.8 s, but once 7.4 s |
| and the client | 10 | at most 1.6 s, but once 6.0 s |
| and 3 | 9 | at most 0.9 s. No gate refused anyone after that |

**Cost.** More of an overload's backlog is refused as `busy`, and its clients must ask again. On validators as starved as these, the last of it is still
read and refused 3 to 9 s after the flood. A request whose connection fails after 4 s now counts as a failure, and goes to another validator.

**Test.** `what_an_overload_left_unread_leaves_the_queue_to_fresh_requests`, in `crates/api/src/submit.rs`,
`a_backlog_is_stale_although_it_did_its_waiting_before_its_connection_was_accepted`, in `crates/http/tests/hostile_clients.rs`, and
`a_request_that_a_server_has_long_left_unanswered_is_not_sent_to_it_again`, in `crates/client/src/connection.rs`.
