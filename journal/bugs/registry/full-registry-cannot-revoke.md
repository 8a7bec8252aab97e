# A full registry could not revoke a stolen key

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After 1.56 million honest reassignments the registrar's 512 MiB were used up, and `revoke` was refused like any other order. Only a new registrar, named by a quorum of operators, could help.

**Fix.** An amendment that takes present keys away, and changes nothing else, needs no room. It cannot be repeated, since the key is then gone and a new one needs room.
The rule is in judging, and not in applying, so every released program follows a header that names such an amendment.

**Other options.** A fixed reserve would run out too, and could not be set aside in a registry that is full already. Making every record without a key weigh nothing would let a dishonest registrar repeat one for ever.
Amendments that are never applied have no such natural bound, so there revocations get a reserve of 64 MiB, which only other expired revocations can use up.

**Cost.** Each revocation weighs 344 bytes with three projects, and each amendment 1,024. So revoking all of 1.5 million keys could double the 512 MiB, and one amendment in every 12 s epoch adds 10 MB a day until no key is left.
That weight is taken from the next registrar's room.

**Test.** `a_revocation_fits_however_full_both_rooms_are_but_only_once_and_alone`.
