# Liars' forks could fill a validator's memory and its write-ahead log

**Status:** fixed.  **Found by:** a review.

**How it showed.** One of 25 validators was cut off from the honest ones. Liars showed it picks whose digests each listed new forks, and
it came to hold 2,240 MB of one epoch's parcels, which a restart would load again. With that route closed, liars still reached 645 MB by
answering each pull with a fork that nobody had asked for.

**Cause.** Every fork that any digest listed was fetched, and liars can sign any number of digests. And a fork was kept whether or not it
led to the tip that was wanted.

**Fix.** A fork is fetched only for a digest that came from its owner, that f + 1 validators vouch for, or that is in a delivered pick, or
else as its holder's own chain. A holder must finish one fork of a lane before it may leave another unfinished. The two runs now hold
94 MB and 108 MB. Dropping every answer that misses its tip was tried too, but a long fork comes in several answers.

**Cost.** One new message, and up to a heartbeat in an epoch that has a fork. [A restart](restarts-add-forks.md) does not
let the liars add as much again.

**Test.** `liars_forks_cannot_fill_the_memory_of_a_validator_that_is_cut_off` and
`forks_that_nobody_asked_for_cannot_fill_the_memory_of_a_validator_that_is_cut_off`, in `crates/protocol/tests/stalls/forks.rs`.
