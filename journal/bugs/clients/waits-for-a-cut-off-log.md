# Waits never ended while the anchor log was cut off

**Status:** fixed.  **Found by:** an independent test of the clients, on real processes.

**How it showed.** Clients could reach the log, but validators could not. `submit --wait` still ran 20 epochs after its batch, in silence, and `verify` exited with 3. Both succeeded at once if the log was killed.
`verify --wait` never ended without the log either.

**Cause.** A settled verdict became pending if the log said that it lacked the batch, which is usually so for only a moment. Nothing bounded that moment.

**Fix.** The commands give such a log until 20 s after the batch's cutoff, and then treat it as one that is down: they report the verdict, and say that it is not shown to be anchored.
`verify --wait`, which promises the log, gives it 30 s more, prints the same, and exits with 3. A wait for a batch that is overdue now says so. That wait still outlasts any outage of the mesh, since there is no answer until then.
Python's and TypeScript's waits never asked the log for this, and have timeouts.

**Tried first.** We gave the log 4 s from when the batch was seen to be settled. That passed over a log that was only restarting or being refilled, which two tests rightly objected to.

**Cost.** A batch that is over 20 s late may be reported as not shown to be anchored, a moment before it is. A script must repeat `verify --wait` if the log is down for over 30 s. In Rust, `check_promise` still answers at once with `Pending`, and `check_promise_despite_log` is for callers that wait.

**Test.** `waits_end_although_the_anchor_log_hears_from_no_validator`.
