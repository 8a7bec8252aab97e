# After a rescue, a receipted vote on an intact disk is lost with its bundle

**Status:** open.  **Found by:** a review, and then a tester on real processes.

**How it showed.** A fleet bundled a vote for a founding project with one for a new project. A rescue gave up the batch that had added the new one.
The intact disk returned within the late window, and the first vote still ended `absent`.

**Cause.** `seats/orphans.rs` drops a bundle that is refused for good, and nobody can sign its claims apart.

**What was tried.** Nothing yet. A parcel could carry such a bundle whole, and a batch list only the claims that are allowed. All validators would have to change together.

**Cost.** That receipt is broken. It takes more than f lost disks, with the log down.

**Test.** `tests/known/run orphan-is-lost-with-its-bundle` is expected to fail. CI does not run it.
