# The relay's tests waited for a batch that it rightly left out

**Status:** fixed.  **Found by:** CI, on a busy machine.

**How it showed.** Two tests in `contracts/test/relay.test.js` gave up waiting for epoch 0 to be posted.

**Cause.** The file's tests share one mesh, with epochs of 1 s. With a new test before them, those two began after 420 s, and a relay posts only the latest 300 batches.

**Fix.** The tests' relays reach back to the mesh's start, unless a test says otherwise. The new test comes last. No deadline or assertion has changed.

**Test.** Those two.
