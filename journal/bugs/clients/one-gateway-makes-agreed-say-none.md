# One lying gateway made `agreed` exit as if there were no hash

**Status:** fixed.  **Found by:** an independent test of the clients and connectors, on real processes.

**How it showed.** The reader began from a gateway's URL. The gateway named itself as every server and said `not_found`, and `agreed` exited with 1 for a project that had a hash.

**Cause.** `not_found`, and signatures that fail, were taken for a wrong URL or another network's genesis, even when they were one server's word.

**Fix.** A client that began from one URL reports both as hearsay. The commands exit with 3, and Python raises `Unavailable`.
`agreed` and `verify`, whose 1 is an answer, also exit with 3 if that server makes their start fail.

**Cost.** Those two exit with 3, and not 1, for a URL or a hash that is simply wrong. The message still says so.

**Test.** `a_server_that_names_all_the_others_cannot_blame_the_caller`, and `a_read_with_a_wrong_url_or_another_networks_genesis_exits_with_1`.
