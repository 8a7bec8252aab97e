# An open status page went on showing a batch that a rescue had replaced

**Status:** fixed.  **Found by:** a tester, in a browser against real processes.

**How it showed.** A reader picked an epoch, and a rescue then replaced its batch. The page reconnected and showed the new epochs, but kept the
replaced batch's hash and results. So did the answer to an earlier lookup, which still said "Verified in this browser".

**Cause.** The page kept a batch for as long as the epoch's number was the same.

**Fix.** When the status names another genesis or era, the page drops the batch, the answer and its client, and ignores replies that it asked for before.
A batch that cannot be loaded also takes the last one's title and hash off the page. The cost is that a plain handover clears the answer too.

**Test.** `test_a_rescue_takes_back_the_chosen_batch_and_the_answer`, in `tests/api/test_status_page.py`.
