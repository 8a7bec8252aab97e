# A program that wrote many lines before reading hung its fleet

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** It wrote 12,000 lines to `submit --keys`, and each side then waited for the other for ever.

**Cause.** One task both took lines and printed, so a full pipe stopped the input. With `--wait`, lines also kept their room until their fates were known.

**Fix.** Lines are taken by a task that prints nothing, and give their room back once they are answered.

**Cost.** The limit is now 131,072 unread answers, which bounds the memory.

**Tests.** `a_fleet_takes_its_lines_while_nobody_reads_its_output`.
