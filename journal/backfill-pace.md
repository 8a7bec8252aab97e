# How fast an empty disk fetches the history

## The problem

With four validators, an empty disk fetched 7 to 37 full batches a second, so a year took days. Checking a batch takes 6 ms on the machine
used here, and 15 on the one where this was found, so one core could do 160 or 66 a second. Five things held it back.

1. Each peer rested 750 ms after a request, for an answer of five batches. Three peers could give 20 a second.
2. A peer lost its standing when an answer was cut short by the end of a piece, or came second in catching up. It was then never asked while
   a better one was only resting. With one piece, and one good peer left, that is 7 a second.
3. A piece was an eighth of the chain, so a hole of two weeks in a year was one piece, with one request out at a time.
4. A refusal cost the same rest. After a rescue, each peer must refuse about 25 epochs of each piece before its entries are given up.
5. An observer downloaded four batches at a time until its answer was full, and then dropped three: eight for every five that it kept.

## The choice

| option | verdict |
|---|---|
| larger answers | Rejected. They share a stream with parcels, which would wait behind them |
| no rest | Rejected. It fills a narrow uplink, which votes need |
| one pool of spare answers for all peers | Rejected. Liars would empty it, and the honest asker's requests would time out |
| **a rest of four times what the answer took beyond the round trip** | Chosen. Old batches take a quarter of a link, or what they took before if that is more |

The least rest is 93 ms with four validators, and grows with f to the old 750 with 25. So the liars of any committee can draw what those of
25 could before, and an empty disk can get about 160 batches a second from any. A validator whose round trip to a quorum has swollen
by 20 ms goes back to two answers a second for each peer. Standings are forgotten after 30 s, and a piece is an eighth of what is missing.

## Figures

Counted in the follower's tests, with three peers and no time for checking:

| round trip, and link | batches a second from each peer |
|---|---|
| 2 ms, 1 Gbit/s | 54 |
| 200 ms, 1 Gbit/s | 22, since only four requests are out at a time |
| 2 ms, 100 Mbit/s | 7, as before on any link |

On real processes: four validators on loopback, 1,024 batches of 120,000 entries and 430 kB, and one client asking for receipts.
These are single runs of a debug build on a busy machine.

| | before | after |
|---|---|---|
| a wiped validator, batches a second | 23 | 107 |
| median and worst receipt meanwhile, in ms (idle: 47, and 64 to 77) | 47, 108 | 48, 80 |
| a new observer, batches a second | 152 | 134 |
| the test in which only the anchor log has 500 epochs | 46 s | 21 s |

The observer was already bound by its checks in this setting, and its run was slower afterwards. Causes 3 and 5 cost it time only over a
distance or in a long chain, which we counted and did not time.

## Wrong guesses

- **That a congested validator could drop the requests past its lower limit.** Silence counts as not having a batch, so after a rescue
  entries could have been given up. It puts the answers off.
- **That an answer which reaches a piece's end is a good one.** An existing test has a liar that gives only the last batch, which kept it
  first in line. The answer must fill the piece.
