# Votes were listed twice after a rescue, if the one good disk signed and started late

**Status:** fixed.  **Found by:** a review.

**How it showed.** Three of four disks were lost. The fourth operator signed, and did not start with the rest. A vote that the last anchored batch listed, and a
surviving parcel held too, was listed again as late. Once the fourth started, both listings could be read.

**Cause.** The signer left its parcels with the anchor log, but not the entries that [show which of their votes are listed already](survivor-listed-twice.md).

**Fix.** `rescue sign` leaves the entries of the last batches with the log, which checks them against its headers. Each validator that lacks them fetches them when it starts.
If no signer has them, or the log is down too, [the bug remains](lost-entries-are-listed-again.md).

**Cost.** One more route, and about 360 kB on the log's disk for each of seven batches at the rated load. Nothing changes outside a rescue.

**Large batches.** At first the log refused over 8 MiB or 1.5 million entries, and `rescue sign` only warned. A genesis allows 75 million, or 4 GiB. Raising the limit would let a stranger fill the log's memory, and
unchecked pieces would let one spoil a signer's upload. So a batch of over 131,072 entries goes in parts of that many. Each is a subtree of the entries' Merkle tree, which at most ten hashes prove, and takes under 8 MiB.
A signer now fails if the log does not take its entries. `a_signer_leaves_two_million_entries_with_the_log_which_takes_no_false_part` checks it.

**Long lanes** had the same fault. A signer left only the first 48 MiB of one, about 430,000 submissions, with a warning, and validators fetched no more. The default limits allow longer lanes from 90,000 submitters on.
A lane now goes in runs of 8 MiB. The log checks each against the headers of those before it, which it reads again, and validators fetch up to the lane's own limits.
`a_signer_leaves_a_lane_of_over_48_mib_with_the_log_and_another_copies_it` checks it.

**Test.** `nothing_is_listed_twice_although_the_only_good_disk_signs_and_does_not_start`, in `crates/tidemark/tests/disks/last_entries.rs`.
