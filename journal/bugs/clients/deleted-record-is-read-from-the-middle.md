# After the record's folder was deleted, a running client missed other processes' votes

**Status:** fixed.  **Found by:** an independent test of the clients, by reading.

**How it showed.** In a unit test. A client went on reading the new file from where the old one had ended, so it could sign a second hash beside that of a later `submit --key`.

**Cause.** It remembered only an offset. An inode's number would not tell either, since a new file often gets the same.

**Fix.** It remembers the last line too, reads that again, and begins from the start if it is not there. What was in the deleted file [is still lost](lost-record-cancels-a-vote.md) to new processes.

**Cost.** About 80 more bytes in each read.

**Tests.** `a_record_that_is_deleted_and_begun_again_is_read_from_its_start`, and its twin in `holding.test.ts`.
