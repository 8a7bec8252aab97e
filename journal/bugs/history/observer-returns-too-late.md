# Validators never took back entries that they gave up while the observer that had them was away

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a rescue with `without_entries`, the one observer that had a batch's entries was away for over about 18 s, with epochs of 12 s. The validators took the
batch without them, and answered `entries_lost` for good, although the observer was back. The same went for a validator that came back with its disk.

**Cause.** Validators wait two epochs for offers. A batch that they had taken without its entries was no longer wanted, and the archive never replaced it.
[Asking more often](observer-restart-loses-entries.md) covered a short restart. A longer wait would only have moved the limit.

**Fix.** A server notes on its disk which batches it stores hollow, before it stores them, and goes on listing those as wanted. So observers offer them when they return.
Validators offer nothing, so it also asks one other server in each round for what that one does not want itself. Entries are taken only if the archive's own header commits to them.
The whole copy is kept beside the hollow batch, and is read only while both have the same header. If it is torn or damaged, the batch is hollow and wanted again.
Observers no longer offer their own hollow batches, which they would now have sent for ever.

Putting such batches back among the protocol's holes was weighed and not done. Validators would have stayed `voting`, and searched every source without end, for entries that may be gone for good.

**Cost.** A mesh that has given up nothing sends nothing more, and has no more files. A server that has given up entries makes one small request four times an epoch, and up to eight more if the server that it asks
lacks them without saying so. It checks strangers' offers, ten a second at most, for as long as that lasts. The results of a batch that came back are on its disk twice.
A validator can ask only the servers whose URLs it knows, from `directory` or from amendments. A batch that an older version stored hollow is wanted once it has been read since the start.

**Test.** `an_observer_that_was_away_when_its_entries_were_given_up_still_gives_them_back` and `so_does_a_validator_to_the_others_and_to_an_observer`, in
`crates/tidemark/tests/disks/observer.rs`. Those in `crates/history/src/history/tests/hollow.rs` cover lies, restarts and damage.
