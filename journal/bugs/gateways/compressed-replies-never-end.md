# No compressed reply through a gateway ever ended

**Status:** fixed.  **Found by:** an independent test of the guides.

**How it showed.** A browser could neither start from a gateway nor read a batch of more than about 130 results. HTTP/1.1 clients waited for ever, and HTTP/2 ones got `PROTOCOL_ERROR`.

**Cause.** A gateway's fallback is a whole router, which stated the plain body's length. Compression then replaced the body and kept the header. Our own client asks for no gzip, so no test saw it.

**Fix.** Compression removes the length, and the outermost router states the new one.

**Cost.** None.

**Test.** `a_compressed_reply_states_its_own_length_whichever_router_made_it`, `a_gateway_answers_any_read_as_its_validator_does`, and "a page starts, votes, reads and follows through gateways alone" in Chromium.
