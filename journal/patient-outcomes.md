# An outcome is not worth a handshake

## The problem

In [the field](crowd-benchmark.md#a-second-trial-in-the-field), a storm of handshakes followed the freezing of 8 validators, and did not end. A reader saw the anchor log's batches 52 s late.
By reading, these things made a whole crowd connect for something other than a vote, and all of them just after a cutoff, when the next wave begins:

| what happened | what each client did |
|---|---|
| The statement took over 2 s, as 15,000 do on one uplink. | It pinged its validator, and a second later opened a second connection to it as a probe. |
| It took 2 to 4 s. | It asked a random validator, which was frozen one time in three. |
| Its validator said `busy` or `recovering`, or closed the connection. | It asked the next at once. In an outage that is all 25 and then the log, again every second. |
| A vote failed, or nine validators were slow. | It asked the log for handovers, and kept that connection open. |
| An outcome came over 20 s after its cutoff. | The same. |
| A liar named an era that it could not prove. | The same, every 20 s. |

A [later trial](where-the-time-goes.md#what-fills-first-and-who-calls) showed that the votes' own copies open most connections, and the first three rows few. It confirmed the calls to the log.

## The options

| | |
|---|---|
| A longer hedge, which grows with the batch | Not built. It covers only the second row, and a frozen validator's clients still make two connections, one for the outcome and one for the vote. |
| The validator sends signs of life while it works | Not built. That is a packet for each client, when packets are shortest, and a liar can send them too. |
| **The outcome follows the next receipt.** Any other connection takes turns. | Chosen. A receipt proves that its validator is alive, and the connection is paid for. |

A *member* of a crowd is a lone client that has voted among 50,000 or more. Readers, fleets and small networks behave as before.

- **The wait is 12 to 18 s.** By then the next vote has been served. It is under the 20 s after which an outcome needs the log's word, and the 24 s for which a statement is kept.
- **The turns belong to the client,** and not to each outcome, or an outage would multiply them. At worst 400,000 make about 1,000 handshakes a second at each validator.
- **The turn goes to a signer of the last receipt.** With 8 frozen, those are exactly the 17 that live. [A ping](outcomes-on-time.md#the-client) has since replaced that.
- **A refusal that is no sign of load,** such as `not_kept`, needs no turn once the wait is over. Otherwise it would take minutes to learn that nobody has an old batch.
- **The log** is left alone for 20 s and up to 1 ms for each voter, after each receipt and each call. A member hangs up after its answer.
- **An outcome that is over 20 s old is held back** until the member's turn at the log, which comes within 0.25 ms for each voter. It is verified first, so a liar cannot start that wait.
  *Wrong guess:* that a fresh receipt could stand in for the log's word that no rescue has happened. A committee that a last resort has replaced may go on giving receipts, and could then
  show its replaced batches for longer than 20 s. That design is in "Only put off a crowd's calls to the anchor log".

## Measured

`tidemark bench --workload crowd --tls --spread --validators 7 --scale 1.4 --epochs 7 --faulty 3:frozen --at-crest 1 --back-at-crest 3` gives 56,000 clients an outage of two epochs. We counted their calls in a network namespace.
Each row is one run, on 32 cores that had over six times as many busy threads. **Both loads ran up to 30 or 40 s late,** and the second build also has the new failover of votes. So these show little but the calls to the log. Both audits were clean.

| | calls to the log | the most in 6 s | calls to validators | outcome p99 | waits that the load gave up, 36 s after the cutoff |
|---|---|---|---|---|---|
| before | 63,512 | 20,698 | 381,689 | 26 s | 0 |
| after | 31,658 | 6,180 | 448,801 | 32 s | 2,131 |

We take the last column to be the price of the turns: the batch was 18 s late, and a turn at a validator and one at the log can add 32 s. We did not trace those clients.
`crates/client/tests/hostile/crowds.rs` has exact counts for one client.

## What it costs

- A validator that gives receipts and withholds outcomes delays them by 12 to 18 s, where it was 2 to 4. So does a dead one, for a client that does not vote again.
- After an outage, or two liars in a row, an outcome comes up to 100 s later among 400,000. If all of them hold one, the log gets 4,000 calls a second for that long.
- If a whole committee leaves, and none of it tells a member so, that member may take 7 minutes to ask the log. A handover is announced epochs ahead in every honest reply, so its own validator must have lied.

## What still calls the log

- A client that has never had a receipt calls it once, when f + 1 have failed it. It may know only validators that have left.
- So does one that f + 1 refuse for good, and one that looks up a remembered name after two epochs with no receipt. Both would otherwise risk a wrong answer.
- A TypeScript client calls it before its first read.
- A liar that names a false era sends each of its clients there once, and again only after that client's rest.
