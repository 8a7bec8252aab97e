# The scene `followers` sometimes flagged a cut that the promise allows

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It reported `follower_cut` for 2 of 5,175 followers, in one run of about three.

**Cause.** Its four addresses connected a hundred at a time, so one could win more of the last places than the rest. The server then took that address's newest stream for one that held fewer, as D93 allows. The check allows no cut at all.

**Fix.** The last 800 followers come one at a time, so the addresses stay level. The check is unchanged. The scenes with one address and with 5,600 still fill the server a hundred at a time.

**Test.** `node disasters.js --scene =followers`, in `tests/outside`.
