# Reports that we have not confirmed

None of these has a test of its own, and we have tried no fix.

## Seen by a tester on real processes, mostly once

- If root runs `ceremony join` under a umask of 077, the genesis and `mesh.json` stay root's, so `init` fails until their owner is changed.
