# TypeScript's `follow` hung at a batch that it could never get

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a batch over `maxReplyBytes`, it gave neither a batch nor an error.

**Cause.** After its first batch it took every failure for an outage. The limit also counted all the lines that had arrived together.

**Fix.** It fails once f + 1 validators have sent too long a line, or every server has either done so or said `not_kept`. The limit is for one line.

**Cost.** None known. A follower still waits for a server that is down, if all the others have deleted the batch.

**Tests.** `clients/typescript/test/long.test.ts`, and `tests/known/ts-follow-hangs-on-large-batch.js`.
