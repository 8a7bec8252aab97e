# A client for TypeScript

Those who use results write web pages, and a page could verify nothing. The status page showed whatever its validator said.

## Written again, not bound

[Python](../clients/python) is a binding, because each rule had to be fixed twice. Here the Rust client would not serve: it is built on
`tokio` and sockets, and `cargo build` would need a second toolchain for the status page. WebAssembly for verification alone was not tried.
So the aim was to have few rules.

- **A read believes nothing without proof.** The Rust client returns "not yet" on the word of f + 1 validators, and so must know that they are in
  office and that their URLs are distinct. This one waits, and at last says `unavailable`, with each server's reason.
- **The clock decides what is latest.** That needs no vote either. The price is that nothing is latest in an outage, unless the caller sets `maxLagMs`.
- **Names and keys always come from amendments,** by hash. A client with a late key downloads every amendment back to its own.
- **One search serves every read and the stream.** Each server is retried at its own pace. With rounds, a server that hangs would set the pace.
- **Untrusted JSON is encoded and decoded again,** by `micro-packed`. The caller gets exactly what the hash covers, and there is no second schema.

Only a refusal of a submission is believed without proof.

## Speed

`npm run benchmark` gives processor time, from JSON text to the verified value. These are medians in milliseconds, on Node.js 20.20 on a heavily shared machine,
where like cases differed by up to a half. Small is 4 validators, 40 submitters and 16 projects. Large is 25, 40,000 and 2,000. Its proofs are of one page, with no path.

| | small, `5843f1d` | small, now | large, `5843f1d` | large, now |
|---|--:|--:|--:|--:|
| read the genesis (4 KB, 3.4 MB) | 0.7 | 0.7 | 299 | 264 |
| a result | 9.4 | 5.3 | 39 | 18 |
| a batch (3.5 KB, 242 KB) | 6.4 | 4.1 | 49 | 28 |
| a fate | 9.6 | 3.0 | 40 | 16 |
| sign | 1.7 | 0.9 | 1.0 | 0.9 |
| a receipt | 10 | 2.6 | 40 | 15 |
| a further receipt from that parcel | 7.2 | 0.1 | 47 | 0.3 |

The worst gap was the 17 signatures under everything: a full batch cost little more than one result.

- **A table of multiples for each validator's key** gives all the gain for results, batches, fates and first receipts. It is made after eight checks, so a page
  that reads one result makes none. Windows of 4 bits gave 21, 19 and 13 ms for a result, a fate and a receipt, and paused 130 ms to make the tables.
  Six bits gave 17, 16 and 14, and paused 215 ms. We took 4.
- **Remembering the last verdicts** gives the last row.
- **Encoding the genesis once, not twice,** gained hardly more than the noise: it had taken 299, 331 and 369 ms in three runs. Encoding takes about 135 ms,
  decoding 100 and hashing 25. It is paid once, and we left it. Signing did not change.

The bundle is 100 KB, or 36 KB compressed. A page must still fetch the whole genesis to learn 25 keys, since its hash is not a tree.

## What the tests found

- **A liar could keep a connection open for ever.** It showed in two of 19 cases, and not in every run. We suspected `AbortSignal.any`. A small trial showed that
  with `redirect: "error"`, Node.js 20 ignores any signal after a garbage collection. With `"manual"` it does not.
- **A result could be another project's.** The client took a name's number from memory, and the reply then brought news of a rescue that had given the name another.
  Now it looks the name up again after the read.
- **Hedging suits small replies.** Doubling the servers every 500 ms would have a slow link carry 26 copies of the genesis. For that it now waits 5 s.
- **Three guards had no test.** We took out twelve, one at a time. Nothing noticed the loss of the second look at the anchor log, of the limit on a remembered
  number, or of the rule that a proof's pages are consecutive. The test vectors have no case for that last rule.

## The rule of a crowd

TypeScript follows [the steps of a crowd's member](../docs/api.md#in-a-large-crowd), as far as `fetch` allows. It stays with a validator that refuses for the time being, calls only two after an overload, and sends a late vote only where its timely ones go.
Its tests count the calls on a model of 25 validators. No crowd of TypeScript clients has been measured.

| left out | why |
|---|---|
| Signs, and the ping before a cutoff | `fetch` shows no handshake and has no ping. A request in its place would need a second connection, which is a handshake for every client. So the first validator always gets two steps. |
| The way home | Its point is to wait only 900 ms for a handshake, and that cannot be seen either. |
| Signed refusals | Only the binary reply has them. An outage is known from a round in vain. |

We hoped that the new rule would be shorter than the old, and it is about 35 lines longer. The old one shared its rounds with the rule of a small network, which stays.
