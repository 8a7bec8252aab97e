# An observer that began with a URL could not start while that server was down, and so ended at every rescue

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every validator lost its disk, and only an observer had the entries. It heard of the rescue, started itself afresh, and
ended with `Connection refused`. The validators then started with `without_entries`, and gave those entries up.

**Cause.** At each start it asked the server named by `--mesh` for the genesis and the addresses. During a rescue every validator is stopped.

**Fix.** It keeps both in its data folder, and uses them if that server does not give them. The genesis must still match `--network`, and
the addresses still count as one server's word.

**Cost.** Two small files in the data folder. An observer has them only once it has started with this version.

**Test.** `an_observer_that_began_with_a_url_outlives_a_rescue_and_gives_its_entries_back`, in `crates/tidemark/tests/disks/observer.rs`.
