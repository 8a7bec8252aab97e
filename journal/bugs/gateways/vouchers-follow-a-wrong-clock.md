# Vouchers followed a validator's wrong clock

**Status:** fixed.  **Found by:** an independent test of the guides.

**How it showed.** With the clock three days slow, no Rust or Python client could reach the gateway. With it a year fast, a voucher lasted a year.

**Cause.** Vouchers were dated by the machine's clock, although the validator votes by its peers'. The gateway showed whatever it had last been given.

**Fix.** They are dated by the mesh's epoch, and put off until the validator is ready. A gateway keeps its last voucher meanwhile, but does not show one in its last hour.

**Cost.** A gateway that starts while its validator is not ready shows the certificate chain until then.

**Test.** `a_validator_vouches_for_the_keys_that_it_lists_and_for_no_other`, `a_validator_that_does_not_know_the_time_neither_gives_a_voucher_nor_takes_one_away`.
