# A proxy's maintenance page passed for the answer "none"

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Every validator's proxy gave a page with status 200. `agreed`, `batch` and `verify` exited with 1, which for `agreed` means that there is no such hash, and Python raised `Invalid`.
If `mesh.json` gave one URL for all the validators, `agreed` said that the answer was not signed by a quorum.

**Cause.** A reply that did not parse gave the same kind of error as one whose signatures failed, which means that the genesis is another network's. And a read that ran out of
servers before f + 1 had answered borrowed the error for too few signatures.

**Fix.** Each has an error of its own: `Unreadable` and `SharedUrls`. The first is made where any decoding error becomes a client's error, so no read can miss it. It counts as silence:
waits go on, commands exit with 3, and Python raises `Unavailable`. A validator no longer takes such a page for a wrong `anchor` setting. With shared URLs, `agreed` shows the hash, calls it unconfirmed, and exits with 3.
The TypeScript client already said `unavailable`.

We did not go by the content type, since some proxies' pages are JSON, and some are empty.

**Cost.** A URL that leads to some other web server gives 3 and not 1, if that server answers everything with 200. The message names both causes.

**Test.** `crates/client/tests/hostile/proxies.rs`, and `a_reply_that_cannot_be_read_is_not_the_answer_no`.
