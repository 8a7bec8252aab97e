# A fleet stores what it was given

**The problem.** Testers on real processes found ten ways in which a fleet lost a saved vote, hung or answered wrongly. Most had one cause: the store
kept conclusions as facts. Those were a key's number, a receipt's validity, and a floor that came from the clock.

**The design.** A vote stays in one outbox, as it was given, until the caller has taken its report. A resumed vote takes the path of a new one, and
gets its numbers from the client. The hash for each submitter's number, project and epoch is saved in the same transaction, so that a key and its
replacement cannot sign two. A reported row leaves with the next write, so no vote waits for its removal.

No option was measured, since they differ in what they get right.

| option | why not |
|---|---|
| a row for each key among the unanswered, and an error for expired rows | it keeps two paths, stale numbers, and receipts that were saved but never printed |
| remove a row when its receipt is saved | a crash before the printing loses the report |
| reopen the file after a failed write | its descriptor would change under Python's handler for `fork()` |
| **one outbox, cleared after the report** | chosen |

**Cost.** A crash may repeat a report. A resumed vote whose key or name came after the genesis waits for a look-up. The format is still `fleet 1`: opening moves the rows of the table `unanswered` into the outbox.
