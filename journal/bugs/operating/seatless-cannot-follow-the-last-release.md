# A process with no seat could not follow validators that ran `30db6329`

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** In a half-upgraded mesh, an upgraded newcomer stayed at epoch 0, and an upgraded leaver or observer stayed `behind`.

**Cause.** Our own fix, `76236c36`, had them ask for `/v1/status?brief=true`. Servers refuse a parameter that they do not know.

**Fix.** They ask by a header, `Prefer: return=minimal`, which an older server ignores. No other request to an old route has gained a parameter. It costs nothing.

**Test.** `a_server_that_knows_of_no_brief_status_gives_its_whole_one`, in `crates/node/src/api/tests/polling.rs`.
