# A new disk could take over five short epochs to pass `/readyz`

**Status:** fixed, but for a start during a failed upgrade.  **Found by:** the outside checker, once it allowed five epochs and not six.

**How it showed.** In the scene `far-behind`, with `--waves --seed 31902` at `81a12840`, a pruning validator and the anchor log lose their disks together.
The validator took 7.9 s to recover, where five epochs are 7.5 s.

**A wrong guess.** We suspected its wait for the old headers. In a replay it had its whole history 4 s before it voted.

**Cause.** It sits out four agreements, counted from its peers' answers, so those must come within an epoch. They took 1.6 s. It had restarted at once,
and the peers that call it kept their dead connections until those had been silent for 1.2 s.

**Fix.** QUIC answers a packet of an unknown connection with a stateless reset. Peers ignored ours, since each process drew a new secret for them. That secret is now derived from the validator's key.
In the same scene the answers came within 0.6 s, and it recovered in 5.9 s, against 7.3 s in the replay.

**What was weighed.** A knock could end a live connection instead. But a peer also knocks when a wave has made its link slow.

**Cost.** No format changes. The library sends one reset in 20 ms at most, so a flood of junk can still leave peers waiting for the silence. So can a validator that comes back at another address. Both are far less than an epoch of 12 s.

**Another cause.** A new disk that [started during a failed upgrade](../operating/new-disk-settles-alone.md) took 5.05 epochs of 3 s. It spent the first 1.7 on the release that no peer ran,
before it went back, and 3.4 from then on. We left that as it is, and no test shows it.

**Test.** `a_validator_that_has_restarted_ends_its_old_connections_at_their_next_packet`, in `crates/node/src/peers/restarts.rs`.
