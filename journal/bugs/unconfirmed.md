# Reports that we have not confirmed

None of these has a test of its own, and we have tried no fix.

## Seen by a tester on real processes, mostly once

- If root runs `ceremony join` under a umask of 077, the genesis and `mesh.json` stay root's, so `init` fails until their owner is changed.

## From a newcomer's trial of gateways, summaries and the time to compute

Each was seen once, and has not been looked into.

- If every server is down at a cutoff, `submit --keys --wait` prints `FAILED: its fate is not known` and exits with 1, although the vote is counted once they return. `submit --key --wait` waits.
- A restarted fleet prints no fate of its resumed votes until every held vote has its receipt.
- While the anchor log is down, `verify --wait` exits with 0 and `anchored: false`, though its help says that it waits for the log.
- `submit --key` holds a vote for an unknown project or a revoked key until its epoch, and only then fails.
- A gateway that is pointed at the anchor log says that it is ready.
- A summary's file with the genesis's hash in `--network` "is for another network", and a summary's hash at older servers gives "no such route".
- With ten minutes to compute, a fleet calls an epoch "more than one ahead" without saying of what.
- The record of signed votes then keeps more than the 16 epochs that the reference states.
