# Holding votes

## The problem

With [time to compute](time-to-compute.md), a client holds a vote for up to ten minutes. It used to settle everything before the wait: the key's number, the project's, and the moment to send, by its own clock.
Whatever changed meanwhile, or was wrong already, [lost the vote](bugs/clients/held-votes-are-lost.md).

## Whose clock

A vote that leaves too soon is refused, and can be sent again. One that leaves too late is never counted. So a vote leaves when *either* our clock or the validators' says that its epoch has begun,
and is sent again for as long as either says that it has not. The validators' time can then only hasten a vote, so it needs no proof and no quorum.

| source of the mesh's time | why not |
|---|---|
| the latest signed header | It gives whole epochs, and lags in just the trouble that matters. A crowd would have to poll for it. |
| the middle of 2f + 1 validators' clocks, in place of ours | It costs each client 17 handshakes. Proxies that share a wrong clock would also delay votes. |
| the `retry_after_ms` of a vote that is sent early on purpose | It is exact, but doubles the submissions. |
| **the `Date` of the replies that a client gets anyway** (kept) | |

None of these was measured, since they differ in what they get right. A client goes by the median of the validators that have replied in the last ten minutes, and asks one only if none has.
A liar that says "later" sends its clients to f others, whose refusals outvote it. If a liar is the only validator that a client has heard, it can hide that client's slow clock, which leaves things as they were.

**A wrong guess.** We took every reply to have a `Date`. Over HTTP/2 ours had none, since each new value stayed in the connection's table of headers. The mock servers gave one, and only the test on real processes failed.
The header is now marked as never to be indexed. Validators of the last release give none, so their Rust and Python clients go by their own clocks until the upgrade.

## A fast clock

That rule took care of slow clocks. Five bugs then showed that a fast one still lost votes, in two ways. Whatever failed before the epoch was final, unless the refusal was `too_early`.
And [a fleet's repeats](bugs/clients/fast-clock-makes-a-fleet-flood-itself-out.md) used up its credit with the validators. There are now three times, in `vote_time.rs` and `dates.ts`:

| for | the time | the most that f liars can do |
|---|---|---|
| pacing a vote, and a fleet's late window | ours, or less if f + 1 validators' refusals as `too_early` show it | hide the proof, until f + 1 honest ones have refused |
| sending a held vote | the later of that and the median `Date` | have it sent early, and again |
| giving a vote up, settling for a late receipt, or believing `too_late` of one validator | the earlier of that and the `Date` that f + 1 have reached | have it tried again, until f + 1 honest ones have replied, and never past the longest hold |

One loop, `when_due`, takes both the look-up and the send, and repeats either while it may have failed only for being early.
A refusal's time is dated by its request, and ages by the faster of the wall clock and the steady one. So neither a slow reply, nor a machine that sleeps, nor a clock that is put right makes it too early.

| option | why not |
|---|---|
| Wait by the validators' `Date` | Proxies with a slow clock would delay the votes of a client whose clock is right. `too_early` is the validator's own word, and such a client never gets it from f + 1. |
| Wait for the shortest retry time in one request's refusals | One liar among the f + 1 says zero, and the flood is back. Kept for each validator, the honest ones' times add up over requests. |
| One vote scouts, and the rest follow it | It tells the fleet nothing of its late window, nor failover of its cutoff. |
| Correct the clock for reads too | An earlier time lets an old batch pass for the latest. A vote can only be late by it. |

Only the rule that was kept was measured. Of 90,000 votes by 5,000 keys with a clock 35 s fast, about 60% counted before, and all do now.

**What is left.** A client that has heard only liars cannot know that its clock is fast. If that is by more than the time left to the cutoff, it takes a liar's late receipt or `too_late`.
To ask f + 1 validators first would multiply the load of every late vote after an outage. `nor_one_who_is_the_first_to_answer_and_agrees_with_that_clock` is expected to fail.

## When to look up, record and sign

Doing all three only when the vote is sent looked simplest. But two processes that hold different hashes after a reorg would then draw lots, as [TypeScript's calls did](bugs/clients/ts-draws-lots-after-a-reorg.md).
So the Rust client looks up twice. The first look only puts the hash in the record. Its failure is final only for a second hash, a forged summary, or a denial when the epoch's registry is fixed already.
The second look comes when the vote is due, and its numbers are signed.

A fleet sets a denied vote aside until the registry is fixed, which is an epoch before the vote's. Asking again every 250 ms, as it does in an outage, would have had each misspelt name call all the validators 200 times.

`submit --key` still fails at once for an unknown project. A person is more likely to have mistyped it than to be ahead of the registrar, and is told in time to send the vote again.
