# The favourite: judge it by the lag, and don't let liars hurry the vote

## The problem

A review found two attacks on the first rule, under which f+1 hints could call any validator tardy. A favourite
that showed its pick to only nine honest validators made every epoch take 1.8 s, and kept its seat, since only
eight saw it late. And eight liars with one misled honest validator could send anybody to the back: a liar was
the favourite after 29 of 30 batches. The aim was a median lag of at most 1.25 s and no epoch over 3 s, with any
8 of 25 lying, and no loss when nothing is wrong.

## How it was measured

`subset/tests/plot.rs` has liars who hear every message as it is sent, and whose own arrive when they like. They
choose when and to whom to show a pick or a digest, whom to vouch to, whether to hurry the other picks along, and
how to vote in each round. In `patient.rs` they rehearse 60 plans against each favourite, and then play 300 epochs.
An honest favourite always meets their worst plan. A lying one either *burns* its seat, by being as slow as it
can, or *squats*, by being as slow as it can without losing it. Figures are milliseconds from cutoff to anchor
log on `data/world-rtt.csv`, with no payloads and no CPU time. Eight crashes cost 666 there.

## First, the attacks had to be cheaper

That attacker showed that no order could have met the aim, because it did not need the seat. The other picks were
the favourite's only timer, and liars can run that timer fast: with their help a rival needs nine honest votes at
each step, and the favourite needs all seventeen. So they could split the vote on an *honest* favourite.

| change | an honest favourite under attack | a lying favourite, at worst |
|---|---|---|
| none but passing on the favourite's pick | 2,572 to 5,461 | 4,140 |
| a patience by the clock, before any vote against a pick | 998 and 1,065 in the best two regions | 5,687 |
| coins 1, 0, 1 and then real, 1, 0 over and over | | 3,365 |
| coins 1, 0, real over and over | | 3,414 |
| the share sent with CONF, and not a step later | | 3,054 |

The first row is the worst of 200 plans with one set of coins. The others replay the worst plan for each of eight
favourites with eight other sets. The patience was being varied too, between 1.0 and 1.35 s, so small differences
mean little. Most of the old tail was a united mesh waiting for a real coin to match, which two fixed rounds now
do at once. Sending the share early is sound only if the coin needs a quorum of shares, which the ceremony
always made it, and which is now checked.

The patience is a trade. At 1.1 s it left favourites in six regions of eight open to a split vote, and let a
merely slow one split it by accident (2,359, against a limit of 2,000). At 1.3 s a liar's worst epoch is that much longer.

## Then the order

Commit `effaa23` holds the rivals, in `patient.rs`. Each cell is the median of 300 epochs under the worse of the
two strategies, and how many epochs took over 2 s. Fetching a liar's digest and its parcels took two round trips.

| rule | liars in every region | liars 0 to 7 | liars in the best places |
|---|---|---|---|
| everyone in rotation | 1,333; 132 | 1,369; 132 | 2,083; 156 |
| a slow favourite goes last | 1,070; 59 | 1,099; 74 | 2,182; 160 |
| handicaps, and the first two always take turns | 1,030; 11 | 1,030; 11 | 1,254; 13 |
| handicaps, and no turns | 998; 14 | 966; 15 | 1,214; 23 |
| **handicaps, and turns between equals** | 998; 13 | 966; 12 | 1,214; 14 |

A queue forgets: liars make each honest favourite slow, and so come round again. Handicaps remember who was least
slow. They also need no threshold that is right under every load, and have no baseline that a favourite can creep
upward, since it is held against what *others* did. The fair lag only saves a sound mesh from trying everyone.
The price is four bytes a validator in each header.

## Last, one round trip less

An honest favourite's worst plan was now to be fed a digest, and a parcel that it lists, which nobody else had: two
round trips to fetch, one after the other. Sending every digest with the pick would save one, for 400 KB an epoch at
25 validators and 26 MB at 100. So the favourite sends only those that list more than its own. Any other digest
needs no parcels that are not being fetched already, so it too costs one round trip.

| median; in the first 25 epochs; worst | liars in every region | liars 0 to 7 | liars in the best places |
|---|---|---|---|
| two round trips | 998; 1,277; 2,613 | 966; 1,369; 2,813 | 1,214; 2,083; 2,854 |
| **one** | 820; 1,017; 3,070 | 788; 915; 2,631 | 952; 1,076; 3,596 |
| two, and every digest sealed 300 ms late | 1,298; 2,404; 3,070 | 1,266; 2,415; 2,834 | 1,907; 2,493; 3,469 |
| **one**, and every digest sealed 300 ms late | 1,062; 1,317; 3,070 | 1,088; 1,317; 2,664 | 1,252; 1,376; 2,940 |

**The limit of 3 s is missed**: by 2 epochs of the 900 in the second row, both with a lying favourite. Such an epoch
is the patience and then nine steps or more, and ten more each time that liars keep the vote split through a real coin,
which they can do half the time at best. So the test limits how many epochs are slow, and not the slowest. The median is
missed by 2 ms if the liars hold the best places and also cost the lanes 300 ms.

With nothing wrong the lag is 467 and 469 in turn, where it was 469. With eight crashed it is 666 and 674, where it was 666.
But after a favourite has crashed, the third epoch took up to 828 where it took 758, as two successors are tried.
The next section has what that cost a *sound* favourite.

In the whole simulator, with load and costs, 30 epochs of the review's two attacks gave a median and worst of 671 / 680
for the pick shown to nine, and 566 / 584 for the false hints. Eight silent liars gave 632 / 638. A liar was still the
favourite in about half of the epochs of both attacks, which the rule allows for as long as those epochs are fast.

## Proven favourites keep the seat

Taking turns had a price. A sound favourite handed every other epoch to the second in the order, which might be remote
(828 ms, against the test's limit of 800) or a liar (up to 2 s). The turns exist only because a verdict comes one batch late, so
they are needed only until the verdict is in. The header had no way to tell a validator that had passed from one never tried.

| rule | a sound favourite among 8 faulty, worst of 400 draws | patient liars in the best places: first 25 epochs | plan `worst`, 25 epochs |
|---|---|---|---|
| turns between equals | 828 and more | 1,076 | 1,163 |
| turns only while the hints name another favourite | 1,293 | 1,076 | not run |
| **handicap 0 for proven and 1 for untried; a known stand-in** | 666 | 1,025 | 1,135 |

The second row failed for another reason: liars that claimed to be near made a sound favourite seem remote. Remoteness is now
judged against the (f+1)-th greatest distance. That rule would also have taken turns for ever after the first change of favourite.

The stand-in matters when liars slow every honest epoch, so that all 25 validators get a trial. Back to back, those trials filled the first
25 epochs. Now every other epoch goes to the best that is known. The trials cost as much in all, and are spread over 50 epochs.
The price is that a proven favourite which turns slow serves twice before it is judged.

## Wrong guesses

- *The order is the problem.* It was the smaller half.
- *An estimate should take the coin's value whenever that is accepted.* It is safe, and it changed nothing: liars
  only moved the moment at which they let the value be accepted.
- *A favourite should prefer digests that others are known to hold.* Not built. Learning that takes a step in every
  epoch, and eight liars with a few dupes can vouch for anything.
- *A decided validator should toss its coins like any other.* Liars could then hurry all 25 agreements on to a real
  coin in every epoch, and a spoiled one costs 4 ms for each share. Its view already gives its estimate, so it does not look.
- *Liars' distances can be ignored.* They can make honest ones anything between the ninth and the seventeenth
  nearest peer, and do so to suit themselves. That is why a handicap is a lag, and not an excess over the fair lag.

## The order in full

Each digest has a **hint** about the last epoch: its favourite, the *lag* from the owner's closing its lane until it had the final batch, and the owner's *distance*, or
round trip to a quorum. We take the (f+1)-th greatest lag and the (f+1)-th least distance, which liars cannot move beyond an honest report.
A lag is **fair** if it is at most 2.5 distances plus 250 ms.

The order is sorted by **handicap**. Among equals, those with a digest in the subset go first, and otherwise none moves. A handicap falls by 1 ms an epoch, down to 1, which means *untried*.

- A favourite whose lag was not fair gets it as its handicap, up to 3 s.
- A validator whose pick lost to a later one gets at least the fair lag. So does a favourite whose own hint is clearly farther than the (f+1)-th farthest.
- A fair favourite with no other handicap gets zero, or *proven*, while it stays the favourite. A network's first starts so.

A favourite is judged one batch late. So an untried one serves for one epoch, and then gives way to the best validator whose handicap is at most 1.5 fair lags, or else to the next untried one.

Liars can get their turns sooner by keeping honest digests out of a pick, which breaks ties.
When they first attack, every validator gets a turn, in every other epoch for about 50. A proven favourite that turns slow serves twice before it is judged.
