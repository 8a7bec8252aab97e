# A test counted the ready validators too soon

**Status:** fixed.  **Found by:** a run of the tests.

**How it showed.** Once, on a busy machine, `tidemark status` showed three of four validators as ready just after a test's mesh had started.

**Cause.** By reading: the mesh counts as started when each passes `/readyz`, which one that is only `voting` does too.

**Fix.** The test, which is about the mesh file, waits for the fourth.

**Cost.** None. The system is as it was.

**Test.** `a_mesh_file_may_give_the_urls_by_name_and_says_whose_is_missing`, in `crates/tidemark/tests/operators/clients.rs`.
