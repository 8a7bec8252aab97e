# With a very large `lane_parcels`, the anchor log decoded lists of parcels of any length

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The genesis gave `lane_parcels` as 4,294,967,295. Six strangers posted long lists of empty parcels, and took the log to 555 MB.

**Cause.** Validators count a limit above 65,536 as 65,536, but [the log's check of a list's length](parcels-bloat-the-log.md) used the number as written.

**Fix.** The log uses the limit that validators enforce.

**Cost.** None.

**Test.** `so_it_is_if_the_genesis_names_a_limit_beyond_what_validators_allow`, in `crates/tidemark/tests/strangers/offers.rs`.
