# A liar could have a validator keep an amendment without its signature

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator that had been down fetched a missing amendment from a liar, who had removed the registrar's signature. The
validator kept that copy for good. No result changed. But the anchor log takes only signed amendments, so this validator could never
have refilled a log that had lost its disk, with that amendment or with any before it.

**Cause.** A fetched amendment was checked only by its hash, which does not cover the signatures.

**Fix.** A validator or observer makes the same check as the log: the registrar of some era must have signed it. Otherwise it asks another source.

**Cost.** One signature check for each amendment that is fetched. For a time, an unsigned copy was still taken as [a last resort](unsigned-amendments-halt-an-upgrade.md).

**Test.** `an_amendment_that_a_liar_has_stripped_of_its_signature_is_fetched_from_another`, in `crates/protocol/tests/eras/histories.rs`, and
`an_amendment_from_a_server_is_kept_only_with_its_registrars_signature`, in `crates/protocol/src/seats/tests.rs`.
