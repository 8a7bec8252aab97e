# `keygen --show` refused a key in a file with no name

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Given a here-document as `/dev/stdin`, it said "No such file or directory".

**Cause.** Since 8746b7b7 a key is synced before it is shown, with its folder. Such a file has none.

**Fix.** It is passed over, like a pipe.

**Cost.** None.

**Test.** `a_file_with_no_name_needs_no_sync`.
