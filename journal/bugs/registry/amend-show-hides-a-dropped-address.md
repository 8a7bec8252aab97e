# `amend show` did not list an address that an amendment dropped

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** A drafter removed a moved founder's address from the file. The operators were shown only a change of a limit, and signed.

**Cause.** The report went only through the new council's addresses.

**Fix.** It also lists each validator that stays and loses its address.

**Cost.** None.

**Test.** `an_address_that_is_dropped_is_listed`, in `crates/tidemark/src/succession/report.rs`.
