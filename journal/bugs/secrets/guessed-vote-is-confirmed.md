# Anyone could test a guess at an open vote

**Status:** fixed.  **Found by:** a review.

**How it showed.** A snapshotter with a few candidate hashes could ask which one another had sent, and copy it before the cutoff. There were three ways to ask.

- A pending fate said `held` if a parcel carried that very claim.
- A submitter whose key or assignments have just changed may still repeat a vote that a parcel holds. That was looked up before the signature was checked. So a forgery with the right hash got `bad_signature`
  after a beat, and one with a wrong hash got another code, often at once.
- Such a repeat could be signed with any of eight former keys. So a stolen key that had long been replaced got a receipt for a right guess.

**Fix.** `held` is always false, and the driver can no longer be asked. Screening looks only at whether an open epoch has anything of that submitter's, and tries a former key only while an open epoch still uses it.

**Other options.** Removing the field would break released clients, which require it. Checking the signature of every claim that the registry refuses would also hide the hash, but a revoked key could then fill the waiting room.

**Cost.** Only a receipt now shows that a vote has arrived. For the epoch or two in which a refused submitter has votes in an open epoch, each of its requests costs a signature check.
Validators still see every vote. The parcels that a rescue's signers leave at the anchor log are public too, but their epochs take no new vote.

**Tests.** `a_forgery_is_refused_alike_whether_or_not_it_has_guessed_an_open_vote` and the next, in `crates/protocol/tests/eras/refusals.rs`.
