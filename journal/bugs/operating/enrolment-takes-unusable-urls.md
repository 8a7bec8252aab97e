# A ceremony published URLs that could not work, and one that was listed twice counted twice

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** `enrol` and `propose` took a port over 65535, `0.0.0.0`, a fragment, and two operators at one address. With a
URL listed twice, one server passed for f + 1 of four.

**Cause.** The parser takes a bad port for none, a proposal compared only names and keys, and the client counted entries of its
list.

**Fix.** Such addresses are refused before anything is signed. When it counts unsigned answers, a client asks each host, port and
path once. It cannot tell that two names lead to one machine.

**Cost.** A `mesh.json` with such a port or a fragment is refused.

**Test.** Those in `crates/tidemark/src/ceremony/address.rs`, and
`a_server_that_is_listed_twice_vouches_for_the_registry_only_once`, in `crates/tidemark/tests/operators/verdicts.rs`.
