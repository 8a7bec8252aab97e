# A new operator's trial

Every drill had a test, but the tests' authors knew the code. So a model that had read only the README, the guides and `--help` ran a network at `2046395`, and made ordinary mistakes on purpose.

There were four operators, each with a folder, on loopback, with epochs of 3 s. `deploy/release` built the release, in 36 minutes of processor time. Until it was ready the trial used
a release build of `9322e9a`, which then served as the old program for the upgrade. The package was installed with `apt-get` over private copies of `/etc`, `/usr` and `/var`, and one
validator was moved into it. The machine does not run systemd, so that validator had the unit's user, command and environment, but not its sandbox.

## What it took

The counts leave out mistakes, copying files, and starting or stopping servers that had run before.

| drill | commands | outcome |
|---|---|---|
| founding, with a registrar of 2 keys of 3 | 6 for each operator: `keygen`, `enrol`, `show`, `join`, `init`, `validator`. 2 for the proposer, 1 for the log, and 3 for the registrar's keys | Under 8 s. One `join` was interrupted, and one operator forgot `init`. Neither mattered. |
| adding a submitter | 6: `draft`, two each of `review` and `sign`, and `submit` | One key, the same key twice and a stranger's key were refused. |
| TLS | 4 lines of settings, and SIGHUP | A certificate without its key was refused, and the old one stayed. With the key it was served. |
| replacing a validator, with one operator away | 2 for the proposer, 2 for each operator, and 6 for the newcomer | The absent one was `benched`. Within 5 s of its one `join`, from a copied folder, it was `ready`. |
| an upgrade, under 50 votes a second | 1 for each operator, after installing | All 2,400 votes had receipts. The switch's batch had all its 150, and a lag of 41 ms. The two programs had the same formats. |
| a rescue, after 2 disks of 4 were deleted | 1 for each operator, and `submit` | A receipt from the open epoch was honoured. So it was after a second rescue, which the packaged validator signed. |

By those counts, replacing one validator of 25 takes 58 commands, of which 26 only read the proposal. [By hand](ceremony-by-proposal.md) it took about 181.

57 of the upgrade's votes were late. All were from the first round of the trial's own script, which began just before a cutoff, ten epochs before the switch.

## What tripped it

| what happened | now |
|---|---|
| **`rescue sign validator.key --accept-the-risk` wrote the signature over the key,** and reported success. We found this on reading the code afterwards, and a test then showed it. | It replaces only an earlier signature, and refuses before it signs. |
| The guide's cure for a benched validator was `amend share`, which answered that "a mesh has 4 to 100 validators, not 0". | The guide, the log, `status` and that error all name `ceremony join`. |
| The packaged validator restarted after its installation, and ran the new program at once, as is meant for the same formats. The guide said otherwise. `upgrade` then refused, and `status` stayed at "3 of 4 ready", while the guide says to wait for all. | `status` counts a validator that runs the program already. |
| With two disks lost, `status` gave only states. | It names the guide's section. |
| `rescue sign` beside a running validator advised to "choose another folder". | It says to stop that process. |
| An operator enrolled with `https://localhost:7413`, and `join` said nothing of TLS. With the guide's `[tls]`, the validator listened on 443. | `join` says what to add, with the address. |
| The guide said that the anchor log needs only the genesis, but it then listens on loopback alone. | The guide says so. |
| A proposal shows the SHA-256 of its list of submitters, but of bare keys, so `sha256sum registry.txt` disagreed. This too came from reading the code. | It hashes the lines that `keygen` prints. |
| Just after `registry submit`, the new submitter was told to "check your number". | It is told that a new one must wait. |
| A mailbox's address without `http://` gave an error about `proposal.json`, and a mailbox that had gone gave only "Connection refused". | Both errors say what to give. |
| "`tidemark ceremony mailbox` must now choose" read like an order. "The network is founded. Missing: elm" named an operator who was a moment behind. | `join` says that it is waiting, and that others can still join. |

## Again, with the package

That trial founded the network and replaced a validator with the plain program. So another newcomer repeated both drills with the package of `809b497a`. Five namespaces on a bridge each had a host name, their own
`/etc`, `/usr` and `/var`, and the package from `apt-get`. Commands ran as `tidemark` in `/etc/tidemark`, but for one `join` as root, which the guide allows. Servers had their unit's user, command, environment,
umask and read-only paths, but no systemd or filter on system calls. The APIs were plain HTTP.

Both drills worked as written. The operator who was away was `benched`, and then `ready` after one `join` from a copied folder. All 600 votes that were sent through the change were backed.
None of the four new shares was in any of the 178 public files and logs, as bytes or as hex.

| what happened | now |
|---|---|
| A `join` that root had begun could not be run again as `tidemark`: "Permission denied". | Its folder of letters goes to the key's owner, as its secrets did. |
| The newcomer, while it waited for its seat, warned that it "cannot reach a quorum", with nobody missing. | Its 15 s begin when it stops observing. |

We also cut every link for 25 s, and left the host names unknown. All four were `ready` 5 s after the links returned. One with a limit of 256 open files stayed `ready` while 900 readers opened its stream.

## Left as it is

- During a healthy change of committee, `join` prints what it still waits for as warnings, such as "it could leave the mesh without a quorum". They are true, but alarming.
- `upgrade --at` takes no time of day. It prints the time, and can be run again with another epoch.
- Up to 100 `final-before` files crowd the key folder's listing.
- A rescue has no mailbox, so each operator sends one file.
