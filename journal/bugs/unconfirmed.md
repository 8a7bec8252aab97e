# Reports that we have not confirmed

None of these has a test of its own, and we have tried no fix.

## Seen by a tester on real processes, mostly once

- [An observer on a pruned leaver's folder](handovers/leavers-kept-folder-cannot-be-opened.md) does not serve the old attestations that the leaver did.
- `submit --out` saves no receipt if standard output fails. If its folder is missing, it votes first, and what it then prints is no receipt.
- A fleet resumes a saved hash although `submit --key` has since signed another with that key. The two cancel each other.
- `agreed` and `verify` exit with 1, not 3, if every validator's proxy gives a maintenance page with status 200. So does `batch` for an epoch that is not final yet.
- If `mesh.json` gives one URL for all the validators, `agreed` says that the answer is not signed by a quorum.
- Each start of a new fleet on a full disk leaves one more `*.unfinished` file.
- An empty `HTTPS_PROXY` or `NO_PROXY` hides the same variable in lower case.
- A leaver's status page says that 0 of 0 validators are reachable. The page does not say so when the anchor log is dead.
- Python's `to_cid` makes a malformed CID of a 20-byte hash, with no error.
- If root runs `ceremony join` under a umask of 077, the genesis and `mesh.json` stay root's, so `init` fails until their owner is changed.

## Found by reading

- [A notice on standard error](clients/node-worker-kills-its-fleet.md), as from `batch --follow` or `verify`, can still end the command if that is a full, non-blocking pipe.
- If most validators have lost a batch's entries and their holder is down, [a fleet still ends a vote](clients/absent-keeper-ends-a-counted-vote.md) as "may have been counted".
