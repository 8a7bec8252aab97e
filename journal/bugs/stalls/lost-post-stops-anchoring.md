# One lost reply stopped anchoring for a minute

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** After a restart of the log, anchoring resumed in 63 s, where it had taken 9.

**Cause.** [The long wait for a mailbox's letters](../operating/slow-mailbox-gets-no-dealings.md) went into `Server::post`, in eea98760, on the wrong guess that
nothing else called that. Most of what validators send the log does.

**Fix.** Letters have a call of their own, `upload`, and `post` is as it was.

**Cost.** None.

**Test.** `a_post_whose_reply_is_lost_does_not_get_the_minute_of_an_upload`.
