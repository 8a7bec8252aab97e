# A later name cannot be looked up while every server is down

**Status:** open, and no fix is possible.  **Found by:** a review.

**How it shows.** A new client gets an error that may pass, for a project or key that was added after the genesis.

**Why it cannot be fixed.** Take two networks with one genesis, whose registrars gave the name different numbers. A client that has heard from no server has the same
knowledge in both, so any number that it gave would be wrong in one. A copy on its disk would not help a new client, and a rescue can outdate it.

**What it costs.** No vote, since no receipt could be had either. A fleet saves the vote, and looks it up once a server is back. To sign offline, give the project's number.

**Test.** `a_new_client_finds_a_later_name_while_every_server_refuses` is expected to fail.
