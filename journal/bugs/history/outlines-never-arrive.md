# On a narrow link, a new disk never got its outlines

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** With 2 Mbit/s from the log, a validator with `keep_epochs` stored none of 40 outlines in 70 s, and
stayed `voting`.

**Cause.** A fix of ours (920dbfdf, never released) always asked for 16 at once, with 8 s for each. They shared the
link, and all ran out of time together.

**Fix.** It begins with one, and asks for more at once only while they come within a second. A reply may take as long as
it flows at 250 kbit/s.

**Cost.** Two requests for each batch that has results, since the header sets the limit on the rest.

**Test.** `replies_share_a_link_only_while_they_all_come_in_good_time`, in `crates/node/src/outlining.rs`.
