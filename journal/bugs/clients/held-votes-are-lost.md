# Votes that waited for their epoch were lost in five ways

**Status:** fixed.  **Found by:** independent trials of the product, on real processes.

**How it showed.** All were in networks with time to compute.

| what happened | cause |
|---|---|
| Replacing a key lost two epochs' votes, even if a fleet gave each with both keys. | The new key was looked up, and given up, four epochs before the vote's. |
| A clock that was 12 s slow made every vote late, with exit 0. | The hold went by the local clock alone. |
| A vote failed in an outage that ended before its epoch began. | The command and Python looked the key up before the hold, and gave up. |
| `send_many` failed the votes of all but the earliest epoch. | One hold served the whole call. |
| A block that was stamped 14 s ahead was signed, and then not held. | The check before signing and the hold had different limits. |

A fast clock lost votes too, once it was ahead by more than the client's patience.

**Fix.** [One rule](../../holding-votes.md) holds them all: `holding.rs` and `holding.ts`. The command and Python share `Client::sign_when_due`, which replaces their two sequences of look-up, check and signature.

**Cost.** A reply over HTTP/2 has a `Date`, of about 25 bytes. A new client asks one validator for its time. A fleet or a library tells of a misspelt name, or an unknown key, only an epoch before the vote's.
`submit --key` tries its look-ups for 30 s in an outage, where it failed at once.

**Tests.** `tests/known/clients-vote-alike.py` plays one list of cases in the command, a fleet, Python and TypeScript. Also `crates/client/tests/hostile/holding.rs`.
