# A release and its package

Operators had to compile the program and make users, folders and units by hand. Every build said `0.1.0`. Now `deploy/release` builds all that is shipped.

- **`dpkg-deb`, and not `cargo-deb` or debhelper.** The package is one program and a few files, and the test must package a program that is already built.
  `systemd-sysusers` and `systemd-tmpfiles` make the users and folders.
- **Nothing starts or restarts by itself,** unlike most Debian packages. Unattended upgrades at nine operators in one minute would cost the quorum.
- **A purge keeps keys and data,** since a share cannot be replaced. Settings are not conffiles, because the ceremony writes them.
- **Only a release build asks git for its commit.** Any other says `+dev`, or each commit would rebuild every server and its tests. Without `.git`,
  the commit comes from `TIDEMARK_COMMIT` or from `git archive`, and is otherwise `unknown`. Only `deploy/release` marks uncommitted changes.
- **The package's version has the commit's time,** since apt would take half of all new hashes for downgrades.

The stripped program is 25 MB, and its package 6.6 MB.

The test installs the package over overlay mounts in namespaces of its own, and founds a network with the three installed servers, in 12 s. It needs root.
It runs each unit's command with that unit's user, capability and environment, and `systemd-analyze` checks the units. No systemd runs them, so
their sandboxes, `systemctl reload` and the stop on removal are untested.
