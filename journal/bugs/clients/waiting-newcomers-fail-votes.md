# A `mesh.json` that named the next committee too early made good votes fail

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** The file named two founders, and two newcomers who were waiting. Three votes in ten failed for good, as `handed_over`.

**Cause.** Our own fix, `c870bb82`, put the newcomers' URLs in the founders' places. Their honest refusals then counted as those of f + 1 members.

**Fix.** A leaver's reply always brings the next era. So while the client knows of none, `handed_over` counts as no answer, and it asks the rest. It costs nothing.

**Test.** `handed_over_settles_nothing_while_no_later_era_is_proved`, in `crates/client/tests/hostile/submitting.rs`.
