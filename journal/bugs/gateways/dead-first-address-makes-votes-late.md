# A name's dead first address made a timely vote late

**Status:** fixed.  **Found by:** an independent test of the guides.

**How it showed.** With the first of two gateway machines switched off, a new client's vote took 4 s, or up to 10 s in a crowd.

**Cause.** The library tried a family's addresses in turn, for 8 s divided by their number. A crowd's client gave the call up sooner, and began the next one at the dead address again.

**Fix.** The Rust client calls the next address after 350 ms, or as soon as a call fails, and takes the first that answers.

**Cost.** A client that is over 350 ms from a name with several addresses makes a second call, on which it sends nothing.

**Test.** `an_address_that_drops_every_call_costs_one_round_trip`.
