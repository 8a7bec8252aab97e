# `amend sign` printed a draft's terminal escapes

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A draft gave a validator a name with escapes, which erased the error and showed the signer a line of the author's choosing.

**Cause.** Each message had to clean what it quoted, and these did not.

**Fix.** Every command's error loses its control characters, in the one place where it is printed.

**Cost.** An error is always one line.

**Test.** `a_name_in_a_draft_cannot_steer_the_signers_terminal`.
