# Sifting: a batch's size follows the share of forgeries

## The problem

A lane's owner checks up to 1,024 signatures as one batch. If it failed, it was split eight ways, and each part that failed again.
With 0.5% forged, 99% of such batches fail, and so do half of their eighths. That took a signature from 4.6 µs to 17.

## The roofline

With AVX-512, a batch of n takes about 60 + 5.2 n µs here, and a lone check 21 µs. With AVX2 alone we modelled 40 + 13 n, and 42.

A batch says only yes or no. Saying which 0.5% are forged takes 0.045 bits a signature, so at least 0.045 checks, each of 21 µs
or more. Each signature must also be in one check that passes. So the floor is about **6 µs**, or **8** if the checks are batches.

Nothing reaches that, since a batch that fails is work lost. With batches of g and a share p forged, a signature costs about
5.2 + 60 / g + p (7 g + 130). That is least at g = √(8.6 / p), which for 0.5% is 41, at **8.8 µs**.

## Options

Microseconds a signature, *computed* by playing each rule against those costs, with AVX-512, in jobs of 1,024. The last column is
a job of nothing but forgeries, after a long time without any.

| rule | 0 | 0.5% | 1.5% | 5% | 100% | a flood's first job |
|---|---|---|---|---|---|---|
| split eight ways | 5.3 | 17.5 | 23.5 | 32.7 | 51.4 | 51.4 |
| grow by 4, shrink by √2, search by halves | 5.3 | 10.0 | 14.0 | 22.2 | 21.1 | 59.6 |
| the same, search by thirds | 5.3 | 9.7 | 13.3 | 21.0 | 21.1 | 49.6 |
| grow by 8, halve, search by thirds | 5.3 | 9.9 | 14.1 | 21.7 | 21.0 | 37.7 |

The optimum is flat, so `crates/types/src/sieve.rs` grows by 4, halves, and searches by thirds. Its whole state is one number, which
the desk hands from job to job. It is the same on every processor, so the simulator's counts are too.

These were weighed by argument only:

- **A fixed size of 40** would cost a clean load 6.7 µs, and still search every batch of a flood.
- **Subtracting sums,** or finding a lone forgery from a second, index-weighted sum, needs the batch's point. The AVX-512 library gives only a verdict.
- **A batch for each kind of connection.** A gateway forwards forgeries and genuine submissions in one request.

## Measured, by itself

Microseconds a signature, before → after. Each has a key of its own, and every verdict was compared with the truth. The two rules ran
alternately on each job, and the best of four counts. The machine was very busy, so compare within a cell, and not between cells.
The AVX2 columns force that code on a processor with AVX-512, where its lone checks are still the quick ones.

| forged | AVX-512, jobs of 1,024 | jobs of 128 | AVX2, jobs of 1,024 | jobs of 128 |
|---|---|---|---|---|
| none | 6.8 → 6.8 | 10.7 → 10.7 | 17.4 → 17.2 | 25.0 → 24.5 |
| 0.1% | 10.8 → 9.2 | 8.0 → 8.2 | 33.0 → 24.3 | 22.8 → 22.7 |
| **0.5%** | **17.4 → 11.7** | 12.0 → 10.6 | **45.1 → 27.3** | 33.1 → 26.7 |
| 1.5% | 36.0 → 26.7 | 21.0 → 18.2 | 67.3 → 36.5 | 53.5 → 34.7 |
| 5% | 55.6 → 47.0 | 44.6 → 39.9 | 80.5 → 45.3 | 87.6 → 46.8 |
| all | 57.2 → 26.3 | 47.8 → 21.7 | 110.1 → 31.1 | 102.7 → 22.4 |

`cargo test -p tidemark-types --test vectors what_a_signature_costs -- --ignored --nocapture` times today's rule, in one pass.

## Left open

- Forgeries still nearly double the cost of checking. What is left is mostly the library's 60 µs for each batch.
- Bundles make forgeries a larger share of the signatures: 0.5% of the submissions is about the row of 1.5%.
- One run of forgeries shrinks the batches for everyone. They are back at 64 after 500 genuine signatures, and at 1,024 after 130,000.
- The gain was not measured in a whole validator.
