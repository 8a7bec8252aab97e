# Fetching on a link of unknown speed

## The problem

A pull timed out after about a round trip, and then asked f + 1 holders. On a thin link an answer takes many round trips, so every pull timed out, and the copies made
the next ones slower. On a fifth of the usual link, [liars' full lanes halted the mesh](bugs/bounds/long-leads-get-no-hauls.md). Two constants guessed at the link's speed:
a haul allowed 100 ms for each answer under way, and a holder [did not repeat an answer](bugs/load/overload-on-thin-links-collapses.md) until 50 Mbit/s could have sent it.

## The options

| option | why not, or why |
|---|---|
| double a haul's timeout when more than f holders are late (`d97dc0e1`) | The hauls ran at the link's speed, and ordinary pulls then halted the mesh. |
| time out only when a holder's bytes stop coming | A liar can trickle bytes for ever. And the state machine sees only whole messages. Not built. |
| learn the timeout from completed answers alone | By the time that f + 1 have come, 100 s of copies are queued. Not built. |
| holders limit what each peer has not confirmed | It ignores pulls, which makes honest holders suspects. Not built. |
| **the asker counts what each holder owes** (kept) | It needs no speed. Liars cannot lengthen a timeout beyond twice an honest holder's lateness. |

## The rule

It is in [`debts.rs`](../crates/protocol/src/peers/debts.rs), and serves pulls and hauls alike.

- A holder that owes a full answer's worth, or is late, is asked for nothing more. That bounds the queue.
- While more than f holders are late, the links are the cause. Timeouts grow by twice that lateness, and one holder is asked at a time.
- A late holder is probed, and echoes the probe behind its answers. So we know that a pull was ignored or lost, and need not guess.

On a link that keeps up, no holder is late and nothing changes.

| scripted, 25 validators, one of them away | one copy takes | before | now |
|---|---|---|---|
| full lanes, 200 Mbit/s, `lead_parcels` of 2,048 | 7.5 s | 39 s | 8.1 s |
| full lanes, 40 Mbit/s | 37.5 s | no batch in 10 minutes | 37.6 s |
| full lanes, 10 Mbit/s | 150 s | not run | 150 s |
| forks of one lead, 10 Mbit/s | 17 s | not run | 23 s |
| lanes of 4,000, 4 Mbit/s | 14 s | not run | 37 s |

The last row is the rule's worst case. Until more than f holders are late, a thin link looks like liars that do not answer, so one round of copies is asked for.

## Wrong guesses

- We first let a holder owe only 4,096 submissions, to make that round smaller. Where few validators held a liar's long tail, their answers then came one round trip apart, and the median lag went from 1.0 to 1.36 s.
- We first forgot an answer's delay after 3 s, so that an outage would leave no long timeouts. On 10 Mbit/s that is less than the time between answers. It is now forgotten when its holder falls silent.
- On 10 Mbit/s every stretch still came twice, and we blamed the timeouts. But a haul gave up waiting for an answer's *check* one epoch after the *request*, and the answer had taken longer than that.
- A lane that was both listed and overdue was pulled once for each reason. That doubled the forks' time, from 23 to 38 s.
