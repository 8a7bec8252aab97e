# `submit --out` voted and saved nothing

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** If the file's folder was missing, or standard output was full, the vote counted and its receipt was lost.

**Cause.** The command voted, printed and saved, in that order, and stopped at the first error.

**Fix.** Before it signs, it creates and locks the file, and fills it with spaces to keep room on the disk. Afterwards it saves and prints, each whatever became of the other. If saving still fails, the error holds the receipt. A run that gets no receipt deletes the file, and the next run takes over a blank one that a kill left.

**Options.** Checking only the folder would miss a full disk. A temporary file would let two runs with one `--out` both vote.

**Cost.** A write of 64 KiB, and two syncs, before the vote. The file exists before it holds the receipt, so wait for the command and not for the file.

**Tests.** `a_receipt_is_saved_or_nothing_is_signed` and `only_a_blank_file_that_no_other_run_holds_is_taken_over`.
