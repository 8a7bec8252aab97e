# One rule in the client

## The problem

[In the field](crowd-benchmark.md#what-fills-first), 100,000 lone clients lost votes while the validators' uplinks were half empty. A client asked a second validator after 700 ms, and nine at 1.3 s.
A first receipt, behind a distant handshake, takes longer than that. The client then listed that validator as strained, and so began its next vote at another, behind another handshake. It closed nothing.

After a long outage, its budget of retries was spent. So a vote made nine tries in its first second, and was lost although the quorum returned two seconds later.

## The design

[The API page](../docs/api.md#failing-over) has the rule. A request is made of rounds of f + 1 tries, and all that the client knows only sets how long a round takes.

- **A large crowd is a ground for patience that liars cannot forge.** It comes from a signed batch, or from the number of keys in the genesis. A smaller network keeps its 2 s bound, even behind a handshake.
- **Only a lone client is patient for that reason.** A fleet's connections are open already, and it hears from f + 1 within its first wave.
- **One overdue receipt is no reason to leave.** A client leaves a validator when another has served the request, or after two.
- **In an outage the same nine tries are spread over the epoch.** So the outage costs no more requests than before, and the last comes a second before the cutoff.
- **A race took the survey's place.** A validator that has been silent was already asked together with another. An unknown one now is too, and the winner keeps the client. A fleet goes by its quickest receipts.
- The budget, its price and its credit, the two kinds of hope, the first join of a refused queue, and the copy that left early for a long queue all went.

## The figures

These are counts from `crates/client/src/failover/tests/crowds.rs`: 5,000 lone clients on world round trips, whose first request on a connection takes three round trips. At a crest each request meets a queue of up to 1 s.
Handshakes cost the model's validators nothing, so it shows the storm but not the collapse. The old rule is that of `d05a93ad`, and the model closes its losers for it too.

| | before | now |
|---|---|---|
| handshakes for each client: first epoch, second, sixth | 4.11, 2.49, 0.82 | 1.08, 0.00, 0.00 |
| receipt p99: first epoch, second | 1.87 s, 1.87 s | 2.06 s, 1.46 s |
| 8 frozen: handshakes in that epoch, and the next | 2.86, 1.39 | 0.49, 0.00 |
| their p99 | 4.3 s, 2.7 s | 5.3 s, 1.5 s |
| no quorum for 2.5 s: handshakes in that epoch, and the next | 7.87, 1.79 | 1.58, 0.00 |
| a quorum returns after five epochs, with 9 s left: counted | 8 to 71% | all |
| all return with 6 s left | 0 to 3% | all |
| three and ten times too much: handshakes in the first such epoch | 10.1, 11.0 | 6.9, 8.5 |
| counted in the first epoch afterwards | all | all |
| a small crowd's mean round trip to its validator: at first, after 4 and after 8 minutes | | 131, 76, 41 ms |

On real processes, in single runs on a busy machine:

| | before | now |
|---|---|---|
| `bench --workload crowd --tls --spread --validators 7 --scale 0.15 --epochs 3 --rtt data/world-rtt.csv`: connections a client | 1.68 | 1.00 |
| its receipt p99 after the first epoch | 885 ms | 506 ms |
| 9 of 25 freeze for 2.5 s under 500 clients that name their validators: open files a client, two epochs later | 10.5 | 1.8 |

Both crowds are small ones, so these show staying and closing, but not patience.

### What each part gains by itself

- **Staying** is all that changes for a small crowd on idle validators, where a client makes 1.40 handshakes in its first epoch and none in the next two.
- **The crowd's patience** takes the first epoch at a crest from 3.45 handshakes to 1.00, in the overload's model, where the same clients play both sizes.
- **Spreading an outage's tries** is what saves the herds. They are all counted in the small crowd too.

## The price

- **In a network of 50,000 voters or more, liars can hold a lone client's vote for 6 s and a receipt's time,** where they could hold it for 2 s. They still cannot make it late, unless it is sent in the last 2 s.
  A client that never reads a batch goes by the genesis's keys for ever.
- The epoch in which eight freeze has a p99 that is a second longer.
- A small crowd's client has f of its votes sent twice, in the first ten minutes of each era.
- **The code hardly shrank.** Failover, experience and the survey had 663 lines, and have 651. Closing connections takes 60 more, and there is one more timer. The list of strained validators and the rests stayed, since tests of slow links, of liars and of fleets need them.
  TypeScript's failover grew from 167 lines to 180.

## A storm that outlasted its wave

In the field, the rule held 200,000 clients with 1.07 asks each, and 300,000. At 400,000 the first wave's handshakes took over 2 s, so every client went on to ask nine. Their calls timed out, which passed for an outage, and the mesh never recovered.

So in a large crowd, once f + 1 have been slow and none answers, a client has two tries under way at most. Liars cannot bring that about alone. But in such a jam, two silent validators can cost a vote.
A storm in the model ends within an epoch, but we did not play it without this limit. **The first wave still collapses,** and we have not seen the cure in the field. A slow first request also no longer calls the anchor log, which 50,000 clients had done at once.

## Wrong guesses

- *Long queues call for early copies, whatever time is left.* One `busy` at the start of a spell of slow links then had later votes copied too, and a test on real processes counted 1.42 copies where 1.25 are allowed. There must be time for two queues, as before.
- *Without a budget, nothing need follow an outage.* A mesh with 10% to spare then stayed at 87% receipted, as [twice](client-retries.md) [before](spreading.md). A client that has lost a vote sends no copy for 2 s, until four receipts have been prompt.
- *Those four must be first tries.* A lying first validator then kept the client cautious for ever.
- *A fleet's test of moving queues showed the old rule's usual cost.* It passed on its one seed, at 1.19 asks, and the mean of ten was 1.29. The new rule's first draft had 1.27. A prompt receipt no longer clears a name
  that was listed in the last 700 ms, which gave 1.17. While half of f + 1 are listed, a validator that is serving the fleet gets 1 s, which gave 1.03. The round still ends at 1.3 s.
- *A full list could stand for "the queues are moving".* That made it 1.55.

- *A vote's last try in a busy mesh can come any time in the last 2 s.* When a slow mesh opened an epoch a second before its cutoff, that counted 40%, where the budget's retries had given 75%. Waiting for the last call gives 96%.
  Waiting until 800 ms before the cutoff lost 3 votes of 500 while eight were down.
- *A second overdue receipt can earn the second rest, as it did.* Clients that stay meet it more often, and over 1% were still away from home two epochs after an overload. It now earns the shortest.

## Not built

- **Leaving with a chance that grows with the wait** would prefer near validators with no memory at all. But over 1% of votes would wait for a far handshake, which is the p99.
- **Signs of life.** A frozen validator could be left after 1 s, and a live one given 3 s. But a validator that puts off handshakes under load looks frozen. We [tried pings later](one-handshake.md#pings-lost-at-first).
