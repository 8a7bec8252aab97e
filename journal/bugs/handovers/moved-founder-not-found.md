# A founder that moved by an amendment was never found again

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `amend draft --address` gave a founder a new address, and it moved. It stayed `starting` with no peers,
and one more fault stopped the mesh. The same befell a newcomer that took the name of a founder that had left.

**Cause.** Every founder has a line under the others' `[peers]`, and that line overrode the amendment.

**Fix.** A validator with a founder's name is called at both addresses in turn. The line is not simply dropped, since it
is the only way to correct an address without an amendment. For other names the line is optional, and still overrides.

**Cost.** While such a validator is down, every other call goes to the wrong address.

**Test.** `a_founder_that_moves_by_an_amendment_is_found_although_the_peers_list_its_old_address`, in
`crates/tidemark/tests/operators/mistakes.rs`.
