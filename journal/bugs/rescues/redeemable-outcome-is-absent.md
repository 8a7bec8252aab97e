# A redeemable vote's outcome was `absent`, or stayed `redeemable` once it was listed

Found by reading. Three readers gave a wrong answer about a vote that a rescued mesh had gone on without.

| reader | said | cause | fix |
|---|---|---|---|
| `Client::outcomes`, and so Python's `wait` and fleets | `absent` | It read the proofs against the genesis that it began with, which has no rescue. | It verifies the headers first, which brings the news, and reads against the eras that it then knows. |
| the same, and TypeScript's `fate` | `redeemable`, after a batch had listed the vote | The proofs of the late window stay valid for ever, and the first were believed. | They ask f + 1 validators for the listing, as Rust's `fate` did already. |
| `submit --keys --wait` | that the vote had failed, with exit code 1 | It took `redeemable` for `absent`. | It prints the fate, and exits with 3, as `verify` does. |

Every other reader was checked for the first mistake: `fate`, `check_promise`, scores, `verify`, Python's `verify_fate` and TypeScript all use the eras.
The tests are in `client/tests/many_keys/redeemed.rs`, TypeScript's `eras.test.ts` and `tidemark/src/submit/fleet.rs`.
