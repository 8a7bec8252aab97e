# One address could keep others' new connections out of a port for TLS

**Status:** fixed.  **Found by:** an independent test of the core.

**How it showed.** One process with no key called a validator's port for TLS about 17,000 times a second, from one address. Of 24 voters at another address, 7 and 13 in two runs got no receipt, though each allowed 4 s for its call to be taken. Most of the rest took over 1.5 s.
Against `428e5a6f` the same script made only 2,300 calls a second, since all were accepted, and 23 of 24 had receipts within 0.04 s.

**The promise.** D47: a full server turns no new client away. The known issues admit that only of a flood from many addresses.

**Cause.** [The short queue](../../short-queue.md) stops accepting at 128 callers, so the kernel chooses who gets in, and it knows no addresses. Whoever makes most of the calls gets most of its 1,024 places.

**Fix.** An address has one place in the queue. Its other callers are accepted, and wait in a *lobby* of their own, where they hold a socket and no memory, and do not stop the server from accepting.
A crowd may share an address, and the short queue serves a crowd best. So the lobby opens once 16 submitters have had receipts at that address, and stays open while it has a connection.

| another way | why not |
|---|---|
| close an address's surplus calls at once | A crowd behind one address would lose votes before its first receipt, with no sign of strain. |
| open the lobby at the address's first vote | One key would buy the whole queue. |
| more places for each address | With eight, 16 addresses would fill the queue. It now takes 128, and such a flood does keep others waiting. |

**Cost.** One look-up in a table for each call for TLS, and about 200 bytes for each address. Until its lobby is open, each reply with receipts takes one more lock.
A crowd that shares an address is accepted without limit until its first receipts, which was not measured in a large run.

**Result.** All 24 voters had their receipts within 0.06 s, in one run. The stranger made 1,851 calls a second, since all were accepted.

**Tests.** `a_wait_behind_ones_own_address_counts_only_once_many_submitters_share_that`, and `tests/known/run one-address-shuts-the-tls-port`.

**Expected failure.** `calls_from_128_addresses_keep_no_voter_out` shows what is still open.
