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

A validator that refuses every client signs the time with each heartbeat, and sends that to its peers, who check it. It goes on signing after the quorum is back, until an epoch is open,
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

## What it costs

*Computed,* for 16 signers: the list takes 1,172 bytes, so a refusal of three votes still fits one packet. The client checks 16 signatures in one batch, one fewer than for a receipt.
A validator checks about 60 a second. A mesh that has its quorum signs and sends nothing.

**One kind of vote counted before, and may now be late.** A vote that made the rounds was on standby at an honest validator, which packed it if the quorum returned even at the last moment.
Now a client whose own validator lies may hear of the return only 2 s after it. That matters only if the outage ends in the epoch's last seconds, and such an epoch is stopped, so it publishes no result that is not proved.
The only cure is to call f + 1 live validators, which is the storm.

`protocol/tests/counting/signed_refusals.rs` shows who signs, and `tidemark/tests/scenarios/gateways/outages.rs` that the list comes by both doors.
