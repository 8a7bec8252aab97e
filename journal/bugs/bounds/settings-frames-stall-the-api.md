# Six connections could make every receipt take two seconds

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Each opened 4,000 streams, and kept changing their window, with under 1 MB a second in all.

**Cause.** Each SETTINGS frame makes the library visit every stream, and so does each GOAWAY. A connection queued for its turn only if it
began requests.

**Fix.** [`frames.rs`](../../../crates/http/src/frames.rs) reads the frames' heads as they pass. A client may send 32 of those two kinds at once, and then one a
second. Every frame also counts towards its connection's turn.

**Cost.** A client that changes its settings more often loses its connection.

**Test.** `frames_that_visit_every_request_are_taken_only_in_moderation`, in `crates/http/tests/hidden_costs.rs`, and
`frames_that_begin_no_request_queue_too_unless_they_are_a_body_in_large_pieces`, in `crates/http/src/turns.rs`.

**Not chosen.** Turns by the clock would make honest connections queue whenever the machine is busy.
