# A cut-off server could look a name up in a registry that a rescue had replaced

**Status:** fixed.  **Found by:** a review.

**How it showed.** If the name had since been given to another project, a read by name would have got the first project's result.

**Cause.** A known name was looked up without any check, because names never change. A rescue is the exception.

**Fix.** A server that may have missed a rescue does that only for a name which no amendment after its anchored batches gives.

**Cost.** Such a server says `recovering` for a project that was changed since its last anchored batch.

**Test.** `a_name_is_not_looked_up_in_an_amendment_that_a_rescue_may_have_undone`.
