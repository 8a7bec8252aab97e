# A gateway answered `HEAD` with a length of zero

**Status:** fixed.  **Found by:** an independent test of the guides.

**How it showed.** `HEAD /v1/genesis` said `Content-Length: 0`.

**Cause.** The gateway passed `HEAD` on, and stated the length of the empty reply.

**Fix.** It asks with `GET`, and its router leaves the body out.

**Cost.** `HEAD` fetches the whole reply from the validator.

**Test.** `a_gateway_answers_any_read_as_its_validator_does`.
