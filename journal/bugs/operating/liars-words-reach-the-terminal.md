# A liar's error text reached terminals and logs as it was

**Status:** fixed.  **Found by:** a review.

**How it showed.** A server's `message`, or a URL that it had published, could clear the screen and print "Valid.", or add lines to a log. It could
be 16 KB long, and more in Python.

**Cause.** Both clients quoted it in their errors. Only `tidemark status` removed control characters.

**Fix.** The clients make such text one line of a few hundred printable characters.

**Cost.** None.

**Test.** `a_liars_words_cannot_steer_a_terminal_or_fill_a_log`, in `crates/client/tests/hostile/one_word.rs` and
`clients/python/tests/test_one_liar_more.py`.
