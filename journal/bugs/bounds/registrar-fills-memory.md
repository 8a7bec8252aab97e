# A dishonest registrar could take several GiB of each validator's memory

**Status:** fixed, but for a slow leak.  **Found by:** a review.

**How it showed.** Validators hold every amendment in memory, and operators provide 2 GB. We filled the structures that a validator holds until its own checks refused:
three indexes of the amendments, the API's registry, and those of three open epochs. The figures are resident MiB, with 32 signatures on each amendment.

| the registrar | before | after |
|---|---|---|
| registers 1.56 million submitters with three projects each | 565 | 369 |
| applies empty amendments, and lets as many as it can expire | 3,603 | 565 |
| registers 1.66 million keys, and lets revocations of one expire | 2,137 | 518 |
| registers them, and lets empty amendments and then revocations expire | 2,534 | 524 |
| registers them, revokes all, and lets long lists of projects expire | 1,514 | 929 |

On four real validators, registering 400,000 keys took 185 MiB of each before and 124 after. Revoking them all made that 300 and 194, with peaks of 354 and 248.

**Causes and fixes.**
- Signatures weighed nothing. Each amendment now weighs 4 KiB, which covers the most that it may have.
- Amendments that expire had as much room as those that are applied. They now have a quarter.
- The API and each seat built a registry of their own. A network's memberships now share the registry of each edition.

The limits are in judging, and not in applying, so whatever the last release accepted still opens. What it kept beyond the new room takes nothing from the reserve for revocations,
unless it looks like revocations itself. A new registrar brings enough room to cover it.

**Other options,** none of them built.
- *Weigh only the signatures that are there.* The hash does not cover them, so a registrar could give a quorum lean copies and the rest fat ones.
- *One room for applied and expired together.* A registrar could fill one validator's with expired ones, which must then take the applied ones on top.
- *Forget the expired.* A rescue can undo amendments, so at a start it is not plain which are dead. Nor would it bound those that have yet to expire.
- *Read old amendments from disk.* That is the whole cure, but the protocol reads no disk, and needs them at each handover.

**Cost.** A registrar has room for 121,000 amendments of one submitter, where it had 399,000, and for 18 of the largest to expire, where it had 77.
A network that has passed either figure can only revoke until its committee names a new registrar.

**What is left.** A full registry must still revoke, and each revocation may be an amendment of its own. At one an epoch that adds up to 30 MB a day.
And each open epoch may hold its own copy of the submitters' records, 93 MB in a full registry, while slow agreements keep more than three open.

**Tests.** `an_amendments_weight_covers_its_signatures`, `those_who_apply_the_same_amendments_share_one_registry`,
and `a_registry_that_has_outgrown_both_rooms_opens_and_revokes_and_a_new_registrar_has_room`. `a_keys_weight_covers_its_revocation` is expected to fail.
