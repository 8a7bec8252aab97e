# A withdrawn gateway key passes for its validator for two more days

**Status:** open.  **Found by:** a review.

**How it shows.** Whoever has a gateway's key and its last voucher, and can intercept clients' calls, can refuse votes in that validator's name until the voucher expires. It can forge no receipt.

**Cause.** A client checks a voucher by its own clock, and cannot fall back on the certificate. So a voucher lasts 48 hours, which covers a clock in the wrong time zone.

**Why it is open.** We have not tried a fix. A short life would shut out released clients with such clocks. A list of withdrawn keys would have to reach clients by an amendment.

**Test.** `a_withdrawn_key_stops_passing_for_its_validator_within_an_hour` is expected to fail.
