# Libraries

We write the protocol, and take the rest from others.

| need | choice | why |
|---|---|---|
| Ed25519 | `commonware-cryptography-curve25519`, pinned | ZIP-215, so single and batch verdicts agree; see below. It is marked alpha, so only `signature.rs` names it, and a test holds its verdicts against `ed25519-zebra`'s |
| | `curve25519-dalek`, for batches without AVX-512 | it has AVX2, which saves 30% of all CPU there; we only add up the equation ([cost.md](cost.md)) |
| | not `ed25519-dalek`'s batch | its batch and single verdicts differ on edge cases, which would split validators |
| coin and ceremony | `commonware-cryptography` | threshold BLS with a ceremony that has no dealer: [ceremony.md](ceremony.md) |
| encoding | `borsh` | one encoding for each value, derived, and a page of code in any language |
| hash | `sha2` | the processor does it, and every client language has it |
| peers | `quinn`, `rustls`, `tokio` | QUIC and TLS 1.3, with keys pinned by the genesis ([transport.md](transport.md)) |
| API | `axum`, `utoipa` | the OpenAPI description comes from the handlers |
| store | our own | the one exception: [storage.md](storage.md) |
| common subset | our own | `hbbft` is unmaintained and keeps nothing on disk; the maintained BFT libraries are logs, not common subsets |

## What a signature costs

One core of a Xeon with AVX-512, best of 15, three submissions a key, in µs a signature. Signing costs 7.4.

| batch of | 1 | 3 | 4 | 8 | 17 | 32 | 64 | 128 | 1,024 | 4,096 |
|---|---|---|---|---|---|---|---|---|---|---|
| µs | 20.5 | 30.2 | 23.7 | 12.1 | 8.8 | 6.1 | 5.0 | 4.4 | 3.4 | 3.3 |

A batch costs about 80 µs to set up. We had guessed that three signatures were worth one; it is five. It is also
why validators pack on a common beat: 25 parcels of 16 submissions cost twice as much apart as together.

A failed batch is split eight ways until the forgeries are found. In a batch of 1,024:

| forged | 1 in 1,024 | 1 in 200 | 1 in 64 | 1 in 8 | all |
|---|---|---|---|---|---|
| µs a signature | 9.5 | 16.5 | 22.3 | 42.2 | 48.3 |

So the worst that forgers can do is about 2.4 times checking singly, and only to the validator that they send to.

## Not taken

`mimalloc` raised a validator's memory from about 100 MB to 190 MB under `quarry`, and saved no CPU that we could
tell from noise.
