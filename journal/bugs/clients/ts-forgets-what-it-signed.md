# A restarted TypeScript client cancelled its own vote

**Status:** fixed.  **Found by:** an audit of the known bugs, and then shown on real processes.

**How it showed.** Two blocks fell in one epoch. A worker voted for the first, restarted, and voted for the second. Both got receipts, and the batch counted neither.

**Cause.** TypeScript remembered what it had signed only in memory.

**Fix.** In Node.js it uses the same files as the command and Python, so each also holds to the others' hashes. A web page uses its local storage.

**Cost.** Two small reads and a write for each vote. A process with no writable home gets the error `unrecorded`, and must name a folder in `XDG_DATA_HOME`.

**Tests.** `holding.test.ts`, and the case "a restart" of `tests/known/clients-vote-alike.py`.
