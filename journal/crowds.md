# Crowds without learning

## The problem

A client that sends a vote to nine validators at once has it packed nine times, unless eight of them hold back. The least is 24 deliveries for each submission.
Validators used to *learn* each submitter's crowd from the copies that they saw. That cost [an epoch of copies](bugs/load/unnamed-crowd-multiplies-copies.md),
liars could [teach false crowds](bugs/load/faked-crowds.md), and the defence took trials, a budget, proofs, rewards and a list of lanes to pass over.

A request that names its crowd needs none of that. The hard case says nothing. It may be one of nine, or a lone `curl`.

## Options

| for a request that says nothing | a lone client pays | a dead lane costs |
|---|---|---|
| pack it at once | nothing, but a crowd makes 142 deliveries | nothing |
| pass it to one lane, drawn by hash | a round trip to that lane | a wait, for everyone who drew it |
| **tell every peer, and let the first that was asked pack** | a short pause, and only while crowds are common | a wait, only if it dies between its notice and its parcel |

We built the third. Passing was only computed: it adds 8.6 deliveries before any needless copy, where learning had got down to 28, and it slows every lone client.

A *notice* is three bytes of the bundle's signature, and two that depend on the sender. So a liar can stand in a bundle's line only if it has the bundle.
Nine notices to 24 peers are at most 1,080 bytes, which deliveries do not count. That is about half of what a bundle of three costs on the links.

## What each change gained

Simulated, with the client library's own failover, and one run each. Every vote was counted. Times are in ms.

| | learning | the line |
|---|---|---|
| unnamed, 3,000 submitters: deliveries in three epochs | 147, 36.8, 28.0 | 27.5, 27.4, 28.7 |
| the same: receipt p99 | 303, 600, 604 | 408, 410, 412 |
| unnamed, 300 submitters: deliveries | 142 | 30.2; 29.9 once other validators' crowds were sampled |
| liars that fake crowds, for 25 epochs: p99 | about 640 | 305 |
| named, on validators four times too slow: deliveries | 33.4 | 32.1 if the second packs before the rest; 32.7 with the next rule too |

A liar in a line could keep a vote waiting, and then show us its copy just before the cutoff. So a vote that has waited a whole patience now goes into our closing parcel, as a `sole` one does.

| the pause | deliveries | p99 |
|---|---|---|
| one beat | 28.3 | 345 |
| **a beat and a quarter of a round trip** | 27.6 | 407 |
| two beats and half a round trip | 28.6 | 515 |

*Wrong guess: the first must wait for a notice to cross the world.* A validator that is far from us, and was asked before us, is near the client. Its notice therefore
arrives about when the client's request does. A longer pause only leaves more votes in line at the cutoff, where everyone packs them.

With 25 real validators on one 32-core machine without AVX-512, under the whole of `fanout`. Each figure is one run of three epochs, with all votes counted.

| | deliveries | receipt p99 | worst lag | validators' cores |
|---|---|---|---|---|
| named, before and after | 25.8; 25.5 | 605; 590 | 838; 735 | 13.1; 13.0 |
| unnamed, before and after | 81.2; 28.4 | 749; 536 | 1,224; 967 | 18.1; 18.9 |

So this change gains nothing for named crowds. Their 70 to 78 deliveries at `81a23fb` had already gone, we think because bundles left the machine idle cores.

## What it costs

- **An unnamed crowd takes six more cores than a named one.** We think that is because every lane is first for somebody, so each validator borrows and checks every lane's certificates.
  On simulated validators four times too slow, the p99 is 4,256 unnamed and 1,019 named. At the rated speed it is 415.
- A named crowd's first lane may be a liar that packs nothing. Validators used to remember that for each submitter. Now each such request waits one patience, about half a second.
- Anyone with fresh, genuine bundles can make crowds common, by sending each to several validators. That takes a submitter's key, or a liar with clients of its own.
  Lone clients that do not say `sole` then pause for about 100 ms. Such a crowd is real, and we see no way to tell it from an honest one.

## Crowds that are only rumoured

At first any repeated notice bought eight pauses. Under learning, liars could make only 3 submitters in 1,000 wait. When we restored that test,
**one liar that repeated our notices made 999 of 1,000 bundles pause.** A notice's proof is no help there, since the liar has the bundle from our parcel.

Now pauses are bought only by a peer that is ahead of us in a line, for a bundle that we have shown to nobody. A repeated notice buys a *trial* pause: three at once, and then one in 1,000 bundles.
That liar makes 3 of 1,000 pause. These are the deliveries of 300 submitters with unnamed crowds, in their first epoch, where the limit is 30.

| what buys pauses | trials | deliveries |
|---|---|---|
| any repeated notice | | 29.9 |
| a wait that ends in a borrowed copy | two, each for a rumour of its own | 30.6 |
| the same | three in a row | 30.2 |
| a peer ahead of us | three in a row | 30.4 |
| **a peer ahead of us** | **three, and the rest of their beat on credit** | 29.8 |

*Wrong guess: the evidence came too late.* The first requests had four or five lone submissions, and three trials split them. The margin is thin in every row, since two thirds of the needless copies are packed at the cutoff.

## Slow links

With 2.9 s more on every link, a receipt takes 6 s. A client cannot know that all validators are slow until it has asked nine, and each packed the vote
before the first one's copy could reach it. So the copies come from each client's first request or two, and not from the slow agreement.

A validator does know that its links are slow. If a round trip to a quorum takes over 1.5 s, and a failover comes within one and a half of those, the failover is *hasty*.
It waits half a round trip for the first validator's copy. If none comes, or the cutoff comes first, it is packed. These are single simulated runs.

| deliveries in successive epochs, 500 submitters | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| before | 163 | 105 | 33.8 | 25.4 |
| wait, but at the cutoff pack whatever has no certificate | 163 | 56.9 | 27.0 | 25.2 |
| **wait, and rely on a copy that has come** | 64.5 | 27.1 | 24.8 | 24.3 |

At the rated load, the first epoch went from 81.2% counted and 91 deliveries to 99.4% and 46. These runs drew the line at one round trip. The extra half gained only 0.1.

**The cost:** a liar that shows its copy only to the others that were asked can make that vote late. On such links it could already do so to every client that had learned to wait.

**The aim of 30 is missed.** Votes of the last 2.9 s are still packed by all nine, since their first validator may be dead. On 25 real validators, five epochs of `quarry` made 35.7 deliveries,
with a level lag of 15.7 to 16.4 s. **Only 44% were counted in the first epoch,** and half were refused as `busy`. The machine was short of processor time, and the load ran late.
We have no such run without this change. [stretched-links.md](stretched-links.md) has the causes.

## Other workloads afterwards

These are single runs of 25 real validators on one machine, of 3 or 5 epochs. All votes were counted.

| | receipt p99, ms | also |
|---|---|---|
| `wave` with fleets, and the worst liars | 1,652 | a lag of 1,105 |
| `quarry` with 8 crashed | 776 | |
| `cutoff`; `burst` | 386; 320 | 99.25% and 99.85% of the last moment |

## The rule at `2046395`

Suppose that a client sends to Ash, Birch and Cedar at the same moment, so that none of them holds a copy yet.
They are its **crowd**, and stand in a line. The first packs, and the others wait for its copy. If that is overdue the
second packs, and soon after so do the rest. Nobody waits past the cutoff.

| the request | the line |
|---|---|
| names its crowd | is drawn by hash, afresh in each epoch |
| says nothing | is in order of arrival. Each validator sends its peers a notice of five bytes. While those show that crowds are common, the first pauses, to be sure that it is the first |
| is sole | has one validator. But if a round trip to a quorum takes over 1.5 s, an early failover waits for the first validator's copy |
