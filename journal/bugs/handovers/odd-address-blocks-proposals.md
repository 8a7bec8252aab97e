# One character in a URL blocked every proposal, and the anchor log's recovery

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A quorum signed a URL that ended in U+0085. Every file that held that council was then unreadable.

**Cause.** Unicode's line ends became `\n` even inside JSON's strings, and `amend sign` checked no address.

**Fix.** JSON is read with its strings intact, which also mends a network that has such a council. `amend sign` checks new
addresses as a proposal does. Validators judge councils as before, so that old handovers stay valid.

**Cost.** A new URL must be in ASCII.

**Test.** `a_line_end_inside_a_json_string_is_read_as_it_was_written`, in `crates/types/src/files.rs`.
