# Bundles: one signature over several claims

**The problem.** A snapshotter sends about three claims at once, and signed each. In a profile at 24,000 a second through one lane,
signatures took 16 of the owner's 70 µs for each submission, and 5 of a checker's 16.5. They were also 64 of the 76 bytes that the owner sends to each peer.

## The format

| option | verdict |
|---|---|
| Bundles as the leaves of a parcel | Not built. Every stored receipt, write-ahead log and verifier would need a second form |
| A list of bundles in requests, and flat leaves in parcels | Not built. It marks a bundle's ends, but needs a second request and reply, and a parcel still needs a rule for finding them |
| A run of submissions that repeat a signature, in both | **Chosen.** No encoding changes, and [one rule](../docs/formats.md#bundles) splits any list |

A bundle ends where its first claim comes again. Without that, a request or a stored parcel that holds one submission twice would have become a forgery.
Sorting the claims would do the same, but then answers would not come in the caller's order.

The price of having no marked ends is that a stray submission with a bundle's signature spoils it, if the two are side by side in one request. Only the request's
sender can do that. An honest lane holds only genuine bundles, and no signature fits two of them.

## What could go wrong

| danger | answer |
|---|---|
| Half a bundle in a liar's parcel passes where the whole has been checked, and fails elsewhere | A check is skipped only for a copy of a whole bundle. Comparing forward from the first claim is not enough, since a bundle's last two claims would match |
| A forgery copies a lone neighbour's signature | The desk checks a failed bundle again claim by claim, so a bad item still fails alone. A forged bundle of *n* costs *n* + 1 checks |
| One claim is disallowed | Carrying it uncounted would let anyone make a receipt for it. So its neighbours are told `unbundle`, and the client signs them alone within the same failover. A liar who says so gains no more than by `busy` |
| A liar's `unbundle` gets a forged claim signed | The client first verifies the bundle |
| Some claims are held or listed | The bundle is packed whole if any claim lacks a copy, and otherwise each claim waits on its own copy. Insisting on a copy of the whole would let replays use up the submitter's quota |
| A limit falls inside a bundle | It waits, or is refused, whole. One over half the lead is told `unbundle`, since a lane shows a certificate only once half its lead is used |
| A rescue's orphans are filtered claim by claim | They are kept by the bundle, and kept apart from a liar's stored forgery with the same signature |
| The relay between two seats passed on only the refused claims | Nobody had foreseen this one. It now passes whole bundles |
| A client's retry dropped the settled item between a bundle and a forgery with its signature | A review found this one. That item is now sent again too |
| The relay between two seats did the same, with an item that the old seat had answered | An attempt to break that fix found this one. The item is now passed on too, and keeps its first answer |
| The API did the same, with a JSON item that it could not parse | An attempt to break the relay's fix found this one. A spacer now takes the item's place, as among orphans. So a malformed item inside a bundle now cuts it in two |

That attempt left the relay's fix standing. It tried all 32,768 cases of five items, drawn from a bundle, its forgery and another's vote, with any of them handed over.
It also read every other place that drops or joins items: the client's retries, merging and cutting of requests, the desk, the orphans and the links' short form.

Two costs remain. An orphan cannot be signed again, so it is lost if the rescued registry disallows a claim beside it. And while a lane's tail is long, a bundle
that takes its submitter past five claims waits whole, where its first five would have gone at once.

## What it gains by itself

`quarry`, 3 epochs, seed 7, world round trips, 25 validators on one 32-core machine without AVX-512. Parcels still carried each copy of the signature.
The runs alternated. The machine's host grew busy, which the last column shows.

| run | signed | validators' cores | receipt p99, ms | worst lag, ms | seconds spent waiting for a host's core |
|---|---|---|---|---|---|
| 1 | alone | 10.02 | 327 | 598 | 3 |
| 2 | in bundles | 8.87 | 321 | 539 | 0 |
| 3 | alone | 10.73 | 327 | 616 | 1 |
| 4 | in bundles | 10.29 | 355 | 694 | 114 |
| 5 | alone | 11.16 | 393 | 768 | 89 |
| 6 | in bundles | 11.57 | 388 | 776 | 291 |

Every run receipted all 359,914 submissions, with no violation. The medians are 10.73 and 10.29 cores, which is within the noise. The one undisturbed run with bundles
took 12 to 17% less than the two without.
