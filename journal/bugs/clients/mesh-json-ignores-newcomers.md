# With the log down, a `mesh.json` that named the newcomers could not find them

**Status:** fixed.  **Found by:** two testers on real processes, each alone.

**How it showed.** Three of four founders had been replaced, and the fourth and the anchor log were down. The file had the present committee's URLs, and that committee gave receipts. Yet `submit` failed, and `status` said that 0 of 4 were ready.

**Cause.** `Directory::load` kept only the founders' URLs, so only they and the log could tell of a handover.

**Fix.** A newcomer's URL takes the place of a founder that the file leaves out. Any reply brings the handovers, which verify by themselves. Nothing more is trusted: a leaver's URL may be in anyone's hands anyway, and two URLs of one server count as one witness.

**Cost.** It [had a bug of its own](waiting-newcomers-fail-votes.md). A file that still lists every founder has no such place, so the reference says to take out those who have left.

**Test.** `a_mesh_file_that_names_a_newcomer_needs_no_founder_and_no_log_to_find_it`, in `crates/tidemark/tests/operators/urls.rs`.
