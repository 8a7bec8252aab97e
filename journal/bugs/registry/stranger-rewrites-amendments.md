# A stranger could replace the signatures on the anchor log's amendments

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Just after a batch named a new amendment, a stranger offered the log that one and all before it, with
made-up signatures. The log kept and served those. No result changed.

**Cause.** An offer was checked only by its hashes, which do not cover signatures, and it replaced the copies that were held.

**Fix.** The log, and a validator's API, take only an amendment that they lack, and only if a registrar of some era has
signed it. A server that *fetches* a missing amendment [now checks that too](fetched-amendment-is-unsigned.md).

**Cost.** One signature check for each amendment.

**Test.** `an_amendment_is_taken_only_with_its_registrars_signature`, in `crates/anchor/tests/anchor_log/offering.rs`.
