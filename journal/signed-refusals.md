# Signed refusals

## The problem

A liar can say `no_quorum`, so a client that heard it went on to other validators, round after round. With 9 of 25 down, 300,000 clients made about 12 calls each in every epoch,
only to hear the same from the 16 that were left. Those handshakes then spoilt the first epochs after the outage.

## The options

**Believe f + 1 signatures.** That was the plan, and it is unsound. Eight liars and one honest validator that is cut off make nine, while the liars go on acking for the other 16.

**Believe a majority, or any other number.** Eight liars and five that are cut off make 13, while 20 work. The clients of those 13 would stay, the liars could choose which of their votes to pass on, and the epoch
would still be [calm](troubled-epochs.md), so it could publish a wrong result. Only 17 signatures exclude that, and an outage leaves at most 16 to sign.
No reply can do better: to a client, nine dead validators look just like nine that work and that the other 16 keep quiet about.

**No signatures: remember the outage, and try one other validator in each epoch.** The first epoch still takes f + 1 calls that reach live validators, which is the storm. Afterwards the one try meets a liar one time in three.

**A threshold signature** would take 48 bytes. But it has one fixed threshold, hides who signed, and costs each client a pairing.

**Let each signature speak only for its signer.** We chose this. A reply brings the refusals that the client would otherwise have called to hear, so their signers count as asked.
A quorum that works has nine honest members, and none of them signs. So a client that has *s* signatures finds it, if there is one, by trying 17 − *s* of the others.
With nine down that is one call, and it goes to a dead machine, where it costs the living nothing. The client's own rule is in `failover/`.

## How it works

In a network with 50,000 keys or more, a validator that refuses every client signs the time with each heartbeat, and sends that to its peers, who check it. It goes on signing after the quorum is back, until an epoch is open,
since its `recovering` of those seconds would send the crowd away just when it can least afford handshakes. Gateways ask for the list with every request, and pass on the last that they got.

| case | what happens |
|---|---|
| a liar shows the list again after the outage | Each signature is good for 2 s, the time for which liars could always hold a vote. |
| the client's clock is fast, or the validators' is wrong | The signatures look stale, and the client makes its usual rounds. |
| the client's clock is slow | A liar gains that much, but not beyond 2 s into the vote's own epoch. |
| a handover | Signatures are bound to the era. A seat signs nothing in its first 1.5 s, when a new committee's first members find no quorum, nor after it has handed over. |
| a peer's forgery | It is dropped and its sender muted, or it would spoil the list for every client. |
| `428e5a6f` | Its validators are never our peers. They ignore a client's request for the list, and its clients make none. |
| the quorum has just gone | Waiting votes are refused up to 0.5 s before the peers' signatures arrive, so a client asks once more before it leaves. Holding the reply would have taken a timer in the server and in the gateway. |

We also thought of a route of its own for the list, which would have left the reply alone. That doubles the requests of a client that also wants its receipt.

## What it gains by itself

We ran 25 validators as processes, with 120,000 keys and 600 lone TLS clients. Eight were killed at a crest, and a ninth was frozen. Both runs have [the crowd's new rule](one-call.md), and in one the clients do not ask for the list.
These are the kernel's counts for each client, in the outage's three epochs:

| | calls | calls that were accepted |
|---|---|---|
| without the list | 12.7, 12.4, 10.6 | 7.8, 7.2, 5.7 |
| **with it** | 3.4, 3.3, 3.3 | **0.7, 0.3, 0.3** |

A capture of a second run's last two epochs divides those 3.3. The validators' own calls to their dead peers' plain ports are 1.75, and do not grow with the crowd. Another 1.4 go to the TLS ports of the nine that are down,
and **0.14 to those of the living.**

## What it costs

*Computed,* for 16 signers: the list takes 1,172 bytes, so a refusal of three votes still fits one packet. The client checks 16 signatures in one batch, one fewer than for a receipt.
A validator checks about 60 a second. A mesh that has its quorum, or has fewer keys, signs and sends nothing.

**One kind of vote counted before, and may now be late.** A vote that made the rounds was on standby at an honest validator, which packed it if the quorum returned even at the last moment.
Now a client whose own validator lies may hear of the return too late, if that comes in the epoch's last 6.5 s: it asks for the last time up to 4.5 s before the cutoff, and a signature is good for 2 s.
The only cure is to call f + 1 live validators, which is the storm.

*Wrong guess:* that such an epoch is stopped anyway. That holds only if the outage lasts into the last call, 3.5 s before the cutoff. Eight liars and one crash could make an outage, end it just before that, and then choose among a third of the
votes of an epoch that was merely strained. So a signature binds: whoever signs within 6.5 s of a cutoff does not say that it took that epoch's last votes. Either nine honest validators have not signed, and the client's further calls find one,
or too few took votes, and the epoch is stopped. The price is that an outage which ends 3.5 to 6.5 s before a cutoff now withholds nearly all results, and not only the close ones. That is why small networks do not sign.

It binds only if the signer heard so many others sign that liars could make them a majority, which is 5 of 25. With eight frozen, one or two survivors often lose their quorum for a moment, and that must not stop an epoch.
What is left is nine or more honest validators that each hear fewer than four other signers, and that the liars all reach.

`protocol/tests/counting/signed_refusals.rs` shows who signs, `client/tests/hostile/signed_refusals.rs` what a client believes, and `tidemark/tests/scenarios/gateways/outages.rs` that the list comes by both doors.
