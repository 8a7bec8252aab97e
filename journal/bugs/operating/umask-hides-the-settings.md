# Under a strict umask, root's `ceremony join` left settings that the validator could not read

**Status:** fixed.  **Found by:** a tester on real processes.

**Cause.** Only the secrets were given to the key's owner. The genesis, `mesh.json` and `validator.toml` relied on being readable by all.

**Fix.** Any of those that `join` or `finish` creates, and that others cannot read, goes to the key's owner too. A file that was there keeps its owner.

**Test.** `the_keys_owner_can_read_the_settings_that_root_wrote_under_a_strict_umask`.
