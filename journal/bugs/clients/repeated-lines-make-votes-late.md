# Repeated lines used up a key's allowance

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** One key voted on 50 projects, with each line eight times. A third of its votes were late.

**Cause.** The fleet signed every repeat into its bundles, so 50 votes were sent as 400.

**Fix.** Of the votes that are saved together, each claim is signed once. Every repeat still gets its report.

**Cost.** None.

**Test.** `a_repeated_vote_is_signed_once_and_reported_each_time`.
