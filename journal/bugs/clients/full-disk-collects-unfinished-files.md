# Each try on a full disk left one more unfinished file

**Status:** fixed.  **Found by:** a tester on real processes.

**Cause.** A fleet's new store is made under a name of its own, ending in `.unfinished`, and so is every file that `write_whole` replaces. An error skipped the deletion.

**Fix.** Both delete that file when they fail, which costs nothing. A kill at that moment still leaves one.

**Tests.** `a_fleet_that_has_no_room_for_its_store_leaves_no_file_behind` and `a_write_that_fails_leaves_nothing_behind`.
