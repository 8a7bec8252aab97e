# A newcomer that nobody can call is put in office

**Status:** open.  **Found by:** a tester on real processes.

**How it showed.** Two newcomers joined four validators, with wrong ports in `amend draft --address`. Every command
succeeded, and then all six stayed `starting`. Nothing was lost.

**Cause.** A newcomer follows the chain over HTTP, so its peer port is first used after the handover. And of each pair, only
the validator with the lower number calls the other.

**What was tried.** No fix has been built. A test call from `amend sign` or `amend submit` would come from another machine or
port than the validators' own, and so would be wrong both ways behind a firewall that admits only validators. The validators
themselves should make that call, or both ends of a link should dial.

**Cost.** Until the others add the right address under `[peers]` and restart, the newcomer counts among the faulty.

**Test.** `a_newcomer_whose_address_is_wrong_is_refused_or_found`, in `crates/tidemark/tests/operators/mistakes.rs`, is
expected to fail.
