# One validator's fast clock fails a new key's vote in TypeScript

**Status:** fixed.  **Found by:** an independent test of gateways, voting clients and orders.

**How it showed.** One of four validators had a clock that was an hour fast. TypeScript workers that asked it the time failed 40 s early, with "no such submitter", although their keys were in force by the vote's epoch. The command and fleets kept their votes.

**Cause.** `dates.ts` takes a lone `Date` header for the median, and that ends the hold. `submitter.ts` then looks the key up only once.

**Fix.** [One rule for wrong clocks](../../holding-votes.md#a-fast-clock). That `Date` still ends the hold, but the look-up is tried again while the worker's own clock says that it is early.

**Tests.** `tests/known/run one-validators-date-fails-a-new-keys-vote`.
