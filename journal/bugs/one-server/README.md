# A client went by one server's word

Whatever carries no proof needs f + 1 servers, and the server that a client started from is only one.

These are fixed. [The index](../../README.md#open-bugs) lists the others.

| bug | found by |
|---|---|
| [With one validator's URL, four commands went by that validator's word](commands-trust-a-named-log.md) | a review |
| [The validator that `verify` started from could have a batch called anchored](first-url-calls-a-batch-anchored.md) | a tester on real processes |
| [The validator that a client started from could call its key revoked](first-url-refuses-for-good.md) | a review |
| [The validator that a client started from could give a name to another project, or deny it](first-url-renames-projects.md) | a review |
| [The validator that a client started from could refuse a vote by an amendment that was not yet in force](first-url-revokes-early.md) | a tester on real processes |
| [The validator that a client started from could call a settled submission pending](first-url-says-pending.md) | a review |
| [One liar could keep `batch --follow` from showing anything while the anchor log was down](follow-stuck-on-a-liars-old-batch.md) | a tester on real processes |
| [Python took a proxy's error for a validator's final refusal](gateway-error-is-a-refusal.md) | a tester on real processes |
| [A good receipt was called forged, or a proof of lying, on the word of one server](good-receipt-called-forged.md) | a review |
| [A liar could choose the error of a read that no server could answer](liar-chooses-a-reads-error.md) | a review |
| [A liar could refuse a submission for good, or choose the reason](liars-choose-the-refusal.md) | a review |
| [A later fork took the place of an observer's proof, and could accuse an honest validator](observer-loses-evidence.md) | a tester on real processes, and a review |
| [One liar could choose where `batch --follow` began](one-liar-chooses-where-following-begins.md) | a review |
| [A lagging log and one liar turned Python's final refusals into `Unavailable`](python-counts-the-lagging-log.md) | a tester on real processes |
| [Python took a signed header that left no epoch open](python-takes-a-header-with-no-open-epoch.md) | a review |
| [`tidemark verify` called a good receipt invalid, or not anchored, when no server could tell it](verify-guesses-in-an-outage.md) | a tester on real processes |
| [`tidemark verify` exited with 0 on a forged result, fate or receipt](verify-passes-forgeries.md) | a review |
