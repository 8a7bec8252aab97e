# A validator's name could hold line breaks and escape codes

**Status:** fixed.  **Found by:** a review.

**How it showed.** Only the ceremony kept the documented rule for names. `init` refused control characters in an edited genesis, but not Unicode's own line breaks, and an amendment could name a newcomer anything.
`status`, `verify` and `rescue` then printed the name as it was.

**Fix.** There is one rule, `Member::is_name`. `init` applies it to a new network, and validators to each newcomer. Those commands escape the names that they print.

**What that missed.** `tidemark genesis`, with which operators check an edited file, passed such a name. The lines on links in `status`, and the reports on amendments, printed it as it was.
And `init` refused a *newcomer* to a network that already had such a founder. Now `genesis` refuses the name until the network's start, only a founder's `init` does, and those places escape it.

A later check found three more places. Errors passed Unicode's own line ends and changes of direction. A ceremony's progress, and the warning of a second process in `status`, printed the name as it was.
Those now escape it too. A search of a validator's own log lines found no name that is written as it is. But nothing ensured that, since the logger
escapes only strings in fields. It now blanks such codes in the whole line.

**Why not when a genesis is parsed.** A genesis can never be corrected, since its hash is the network's identity. Refusing it there would lock a running network out of its own data.

**Cost.** None for a network that a ceremony founded.

**Tests.** `a_name_in_the_log_neither_steers_the_terminal_nor_forges_a_line`, `a_newcomer_needs_a_plain_name_and_any_other_is_shown_escaped`, `no_command_prints_the_escape_codes_in_a_validators_name`, and `such_a_name_fails_the_check_of_a_genesis_but_keeps_nobody_out_of_an_old_network`.
