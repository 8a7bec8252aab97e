# After the move to the Debian package, the anchor log could not start

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Each start failed with `Permission denied`, and blamed the disk.

**Cause.** The package gave only the top folder to the log's new user. systemd then saw the right owner there, and left the files below as they were.

**Fix.** The package gives that user the whole folder.

**Cost.** A log that still runs as the old user loses its files, so stop it first.

**Test.** `tests/known/package-locks-the-log-out.sh`, which installs the real package.
