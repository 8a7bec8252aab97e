# One client could make any server hold 1.15 GB

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Eight connections each opened 4,000 requests, whose path and authority came in two frames of 16 kB. None was evicted.

**Cause.** A request's target was made of slices of those frames, and was charged only for the path's length.

**Fix.** The target is copied, and charged whole. A request that the server cuts off is now charged too, since the library remembers
thousands of those for each connection.

**Cost.** One small copy for each request.

**Test.** `a_request_does_not_keep_the_frame_that_its_target_came_in` and
`requests_that_the_server_cut_off_are_charged_since_the_library_remembers_them`, in `crates/http/tests/hidden_costs.rs`.
