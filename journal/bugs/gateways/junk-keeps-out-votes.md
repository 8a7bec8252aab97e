# Junk kept other clients' early and late votes out of a gateway

**Status:** fixed.  **Found by:** an independent stress test.

**How it showed.** Under a flood that needs no key, a third of the good votes that came just before or after their epoch got `recovering`.

**Cause.** They shared a connection with the junk. One request of 256 items became 256, since each named another epoch, and those that overflowed were refunded.

**Fix.** Early and late votes are [new](late-votes-pass-for-waste.md). What is in doubt is merged whatever its epoch and signature, is never refunded, and goes on other connections if its client has no credit.

**Cost.** A client pays for a repeat even if the validator was too busy to answer it.

**Test.** `junk_for_many_epochs_under_one_signature_is_not_multiplied_into_many_requests`, `two_clients_items_with_one_signature_are_not_read_as_one_bundle`.
