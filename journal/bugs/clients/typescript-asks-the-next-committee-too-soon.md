# Near a handover, TypeScript chose the committee by its clock

**Status:** fixed.  **Found by:** a review.

**How it showed.** With a clock that was up to 2 s fast, a vote for a committee's last epoch went to the next committee, which could only list it as late.

**Cause.** It allowed for a fast clock only once validators had told it their time, which a new client has not heard.

**Fix.** As in Rust, a vote goes to its own epoch's committee until 2 s after the cutoff.

**Cost.** A vote that really is late in those 2 s asks the old committee first.

**Test.** "a vote goes to its own epoch's committee…", in `clients/typescript/test/handovers.test.ts`.
