# A ceremony that runs by itself, without f of its operators

## The problem

[The first ceremony](ceremony.md) needs every operator in each of four rounds. Replacing one validator of 25 took about 181 commands
and 2,400 deliveries of files, and one operator on holiday blocked it.

Its library can do without an operator, by publishing that operator's share. That is unsafe if the files pass through an untrusted
mailbox: one that hides 8 honest operators, helped by 8 liars, would hold 16 of the 17 shares that make the key. So a dealer must encrypt each
piece and prove to everyone that it is right, and nobody has to be there to complain.

## How to encrypt verifiably

Processor time on one thread of an AMD EPYC, in the development build, on a busy machine. Golden ran once, and ours three times at 25 and once at 100.

| | to set up | to deal | to check one dealing | a dealing |
|---|---|---|---|---|
| commonware's `dkg::golden`, 25 operators | 9.5 s | 44 s | 4.8 s | 11 kB |
| **cut and choose,** 25 operators | none | 0.21 to 0.26 s | 0.11 to 0.16 s | 186 kB |
| cut and choose, 100 operators | none | 0.79 s | 0.53 s | 710 kB |

Golden's trial is `crates/ceremony/examples/golden.rs` in commit `bb3a240`. We expected to use it, since it is a library. It checks many dealings in one batch, which
we did not time, so an operator pays 58 s or more, against at most 4 s. A real operator would not mind. Three things decided against it:

- It commits in G1 only, and our coin's key is in G2. Converting would take another round, in which a quorum publishes its shares' public halves, and code of our own to check and interpolate them.
- One test of 25 operators would cost 1,460 processor-seconds or more, so the full size would not be tested on each change.
- It is marked alpha.

Cut and choose needs only hashed ElGamal and a hash, in about 200 lines, and its argument fits at the head of its file. The price is files that are 17 times
as large, and that the code is ours and unaudited. Committing to every blinding polynomial would take 17 × 128 multiplications in G2. Committing only to its
value at a hashed point takes 128.

Chunked ElGamal with range proofs would be smaller, but is far more code to get right. We did not build it.

## Who chooses the dealings

Everyone must add up the same dealings. Safety is easy: each operator endorses one list, and it takes a quorum. The question is who names the list. These were
weighed on paper:

| who | why not |
|---|---|
| the proposer | It may be one of the f, and would then block everyone. |
| nobody: the first 17 to arrive | A folder has no order, and two copies of one differ. |
| the first operator to see 17 | An offline machine that adds the 17th to its stale copy wastes its one endorsement. With f away, that stops the ceremony. |
| leaders in turn | That is a consensus protocol, with timeouts, between people who answer once a day. |
| **the mailbox** | Chosen. It can stop a ceremony anyway, by delivering nothing. |

A mailbox that chooses twice can split the endorsements, and the operators must then propose again. By choosing, it can also pick among several keys, as the last
dealer always could, but it knows none of them.

## Whose keys

The first sketch also agreed on a list of cards. That round went when each dealing began to carry the signed cards that it used: a recipient can open its piece
whichever of its cards that was.

An operator who is away for a whole change of committee has sent no card at all. Its pieces are encrypted to its validator's key, which older key folders have too. Doing so for everyone would
save a round, but would repeat [an old mistake](ceremony.md): a quorum of retired keys would give the coin. So a dealing needs a quorum of cards, and at most f shares can be
computed again. The proposal names a time until which everyone is waited for, so that usually none can. It is a date and no timer, so a restart or an offline
machine needs no memory of it.

## Small decisions

- **The proposal is not signed.** An operator has to compare something with the others anyway, and the hash does that. A proposer who says two things has made two ceremonies.
- **Letters are named by their hash,** and not by their sender. With one slot each, a cheat could show an operator another dealing than the chosen one, and so deprive it of its share.
- **What an operator has endorsed is recorded beside its key.** Its letter is not enough, since a shared folder could hide that, and ask again.
- **A proposal cannot bring a coin.** An empty coin means "make one", and the first draft took any other to mean "keep the present one". A proposer could have put in a coin whose key it knew.

## A hostile review

We asked what a mailbox can do with the proposer and f operators on its side. The proof was reviewed by reading, which is no audit.

**To learn a share or the key: no way was found.** An honest dealing gives the cheats f pieces, and the keys of those whose cards were hidden at most f more.
That is less than a quorum. A cheat gains nothing by copying a card, since each mask covers the recipient's place, nor by copying or cancelling a dealing, since
the proof covers the dealer and needs the polynomial. Both sides of each round are fixed before the test point, and a closed side that is short or off the curve
only spoils its round. Clamping removes any small-order part of a key.

**To make two coins: no way was found.** An operator records its endorsement before it signs.

Four faults were found and fixed. Each has a test in `crates/tidemark/tests/ceremonies` that failed before.

| fault | fix |
|---|---|
| A cheat gave an operator two decoy endorsements, and completed the quorum with a third. The operator's own folder then had no room for that one, so with an honest mailbox it still got no share, and was told to propose again. | An endorsement is always kept if its transcript has more than f others. An exchange repeats until it brings nothing new. |
| A proposal could move a sitting validator to any text. A `peer` that ended in a harmless URL and 400 spaces pushed the real URL past the end of the printed line. The names in a newcomer's `[peers]` and the number of its URLs were unchecked too. | All of these are checked. |
| Every term was cut at 400 characters, so a valid URL could have an end that nobody saw. | Terms are printed whole. |
| If the same terms were proposed twice, `join` said "Applied" for the ceremony whose coin had lost, and so passed off a useless share. | The coin must match too. |

A cheat that enrolled with an honest operator's addresses, and then stayed away, stopped neither the ceremony nor the mesh.

**What remains,** by reading. None of it gives away a share or makes two coins.

- A mailbox that splits the honest operators while the cheats stay silent makes `join` wait for ever, and not fail, since the cheats could still complete a quorum.
- Cheats who endorse twice can have `join` report a split that they later resolve. Running it again then gives the share.
- A newcomer's settings are written before the proposal is checked against the network, and a later proposal does not replace them.
- A founder with an IPv6 address makes everyone's `peer_listen` an IPv6 one. An operator whose machine has no IPv6 must change that line.
- Private files are named by 32 bits of the proposal's hash. A proposer can make two proposals share them, and an operator who has joined one then cannot finish the other.
