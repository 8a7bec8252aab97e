# A benched validator stopped following the chain

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A founder with no `directory` setting lacked its share of a new coin. It stayed at the era's first
epoch, said `behind` and never `benched`, and could not sign the amendment that would have cured it.

**Cause.** Only a seat had links to peers, and the founders' URLs are known only from `directory`. So it had nobody to
fetch batches from.

**Fix.** A benched validator keeps its links, and fetches batches over them (`Seats::linked_eras`). It sends nothing
else, so its peers still count it as absent.

**Cost.** Its peers go on sending it their heartbeats and votes, which it drops.

**Test.** `a_benched_validator_that_knows_no_urls_follows_the_chain_through_its_peers`, in
`crates/protocol/tests/eras/councils.rs`.
