# Wasted work: a deposit for each request, and one fund for those without credit

## The problem

[Evicting](hostile-clients.md) bounds what a client can make a validator hold, but not what it can make it
do. A forgery needs no key, and takes 48 µs to find. With 256 full requests of them kept waiting at each of
four validators, the desks were full and the workers seconds behind. Peers' parcels wait for the same workers.
The median receipt went from 31 ms to 4 s, the lag from 21 ms to 4.7 s, and 2 to 5% of honest submissions got no
receipt. No promise was broken, so nothing but attacking a loaded mesh would have shown it.

## Options

The first four were weighed by argument only.

- **By submitter.** A forger names whom it likes, and so would get its victims shut out.
- **By address.** Behind a proxy one attacker would use up everyone's allowance, and many addresses multiply it.
- **Make a connection wait after a refusal.** The attacker opens another, and has sent thousands of requests
  before the first is judged. And a connection that honest submitters share has a few bad items too.
- **A cheaper search for forgeries.** It gains a small factor against a flood that has no bound.
- **Deposits**, in `crates/http/src/ration.rs`. A request pays before it is parsed, and is paid back unless its
  work was wasted. First receipts earn a connection credit, from which it pays its own way. All others share one fund,
  which refills by 5,000 submissions a second on four threads. Honest requests give back what they borrow, so the
  rate binds only waste. In the line for the fund the least overdrawn go first.

A replay gets a receipt like any other, so the API keeps 2 MB of fingerprints to tell it from a first one.

## Measured

Four validators under 5,000 honest submissions a second, in epochs of 4 s, on 12 cores that the load and the attackers
share. Each attack lasts two epochs, comes from the load's own address, and keeps 256 requests waiting at each target
unless its name or `attacks.rs` says otherwise. **Newcomers** are honest clients at that address which open a
connection for each request, and ask only the first validator; the load fails over. Memory is that validator's, and
includes what earlier rows left. Each cell is before → after, from one run each on a busy machine: a p99 anywhere
from 50 to 110 ms is noise. Afterwards every honest submission in every row got its receipt.

`cargo test -p tidemark --test scenarios what_each_attack -- --ignored --nocapture` prints the figures. These are of
release builds, named by `TIDEMARK`, both from before the desk shed load by how long its parcels queue.

Aimed at one validator:

| attack | load's p99, ms | newcomers' p99, ms | worst lag, ms | memory, MB |
|---|---|---|---|---|
| none | 57 → 52 | 60 → 50 | 34 → 16 | 33 → 37 |
| a forgery every 2.5 ms | 108 → 73 | 112 → 65 | 16 → 21 | 37 → 40 |
| strangers on the peer port | 51 → 51 | 48 → 51 | 18 → 17 | 47 → 48 |
| huge bodies | 51 → 52 | 51 → 49 | 18 → 21 | 47 → 50 |
| replays | 269 → 55 | 3% refused → 55 | 32 → 22 | 476 → 95 |
| a flooding key | 125 → 63 | 13% refused → 63 | 66 → 15 | 211 → 91 |
| full requests of forgeries | 511 → 61 | 81% refused → 61 | 96 → 15 | 204 → 97 |
| the same, each on a new connection | 559 → 62 | 62% refused → 62 | 98 → 28 | 196 → 100 |
| one forgery on each new connection | 213 → 106 | 335 → 438 | 59 → 20 | 211 → 119 |
| malformed megabytes | 169 → 50 | 206 → 49 | 18 → 19 | 257 → 190 |
| 10,000 idle connections | 53 → 58 | 51 → 80 | 22 → 15 | 321 → 234 |
| 5,000 full requests of forgeries | 747 → 116 | 70% refused → 121 | 123 → 19 | 345 → 401 |
| 10,000 half-sent bodies | 741 → 51 | 1,132 → 464 | 30 → 16 | 632 → 450 |

Aimed at all four, with the 10,000 connections shared among them:

| attack | load's p99, ms | newcomers' p99, ms | worst lag, ms | memory, MB |
|---|---|---|---|---|
| none | 82 → 50 | 92 → 48 | 21 → 17 | 33 → 35 |
| a forgery every 2.5 ms | 52 → 57 | 57 → 55 | 25 → 35 | 40 → 43 |
| strangers on the peer port | 80 → 64 | 64 → 64 | 23 → 33 | 52 → 52 |
| huge bodies | 71 → 51 | 64 → 50 | 24 → 30 | 53 → 53 |
| replays | 409 → 61 | 1% refused → 57 | 337 → 44 | 386 → 98 |
| a flooding key | 310 → 61 | 1% refused → 70 | 230 → 23 | 184 → 99 |
| full requests of forgeries | never → 75 | 73% refused → 67 | 4,711 → 24 | 170 → 94 |
| the same, each on a new connection | 10,960 → 71 | 70% refused → 92 | 4,534 → 27 | 172 → 95 |
| one forgery on each new connection | 104 → 119 | 117 → 122 | 51 → 80 | 172 → 102 |
| malformed megabytes | 268 → 104 | 244 → 84 | 32 → 33 | 197 → 181 |
| 10,000 idle connections | 52 → 51 | 53 → 48 | 24 → 16 | 193 → 128 |
| 5,000 full requests of forgeries | 11,648 → 86 | 74% refused → 88 | 4,072 → 42 | 223 → 357 |
| 10,000 half-sent bodies | 154 → 49 | 136 → 98 | 21 → 15 | 397 → 409 |

Honest bursts pay nothing that we could measure. `burst` on four validators around the world, two runs each,
alternately, had a median wait of 146 and 132 ms before and 131 and 135 ms after; the p99 was 629 and 183 ms against
182 and 265 ms. That was before the line's ties were settled as below.

The half-sent bodies were helped by something else. The listener now yields after every 8 connections, so that a
crowd's first reads do not all come before the clients who are inside: that alone took the load's p99 from 719 to 84 ms.

## Repaying the fund when a submission is packed

A loan was held until its receipt. So connections without credit could start only 4,096 submissions in each round trip to a quorum:
about 14,000 a second if a receipt takes 300 ms. Now the desk reports each bundle that it puts in its lane, and the driver repays that
much, without waking the request. The fund then turns over once a beat, which is 100,000 a second at 40 ms. Both figures are computed.

These are six alternating runs of `tidemark bench --workload wave --validators 4 --epochs 1 --stretch-ms 100`, with and without
the repayment alone. The machine was busy and getting quieter, which favours the second of each pair. In the first two pairs the load
ran too late to trust. Every submission got its receipt and was counted in all six.

| pair | receipt p50, ms | receipt p99, ms | asks for each request |
|---|---|---|---|
| 1 | 1,482 → 798 | 3,308 → 1,820 | 1.74 → 1.41 |
| 2 | 1,406 → 599 | 2,698 → 1,283 | 1.96 → 1.23 |
| 3 | 404 → 404 | 1,111 → 610 | 1.16 → 1.00 |

Repaying at the signature check, which is usually in the same step, was rejected by argument. Replays and a key's submissions beyond its
quota have good signatures. Those that wait for a parcel or a crowd could fill the gate, and charging them afterwards would leave
the fund in debt, with newcomers shut out. What is packed is genuine, new to the lane and within its quota, so a repayment is final.

A submission that relies on another lane's copy still holds its loan until its receipt, and credit is still earned only then.

## Wrong guesses

- **That sparse forgeries were the danger.** They spoil every batch check, but only at the validator that is asked, and
  splitting a batch eight ways finds them cheaply. Their cost was lost in the noise.
- **That smallest first is fair.** A flood of single forgeries, each on a new connection, then outranked every honest
  newcomer with three submissions: 57% were refused, where with no ration at all none had been. The load, whose
  connections have credit, showed nothing, which is why newcomers are measured. Now all small requests rank alike,
  and the address with fewer in line goes first.

## Left open

- Small requests go first in the line, from any address. [A second line](bugs/bounds/small-flood-keeps-out-large-requests.md) now lets
  large ones pass a flood from one address, but [not one from many](bugs/bounds/many-addresses-keep-out-large-requests.md).
- A newcomer that shares its address with such a flood waits in line with it: a median of 404 ms, against 157 ms with
  no ration. By arithmetic it is refused once the line is over a second long, which takes 5,000 tiny requests at once. The
  same goes for everyone behind a proxy that lets that many through.
- 10,000 half-sent bodies at one validator still take 450 MB, and make new connections wait up to half a second; on two
  cores shared with the attacker, over a second.
- Reading what is sent, and the routes that only read, are not rationed, and floods of reads were not measured. Nor was
  any attack at 25 validators, on the anchor log, or over a real network.
- A registered key may fill its quota with nonsense in every lane. That counts as useful work.
