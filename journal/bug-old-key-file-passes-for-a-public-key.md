# One in sixteen old key files still passes for a public key

**Status:** open.  **Found by:** a review.

**How it showed.** A key file from before secrets had a mark is bare hex. If its owner sends that to the registrar by
mistake, it may be published.

**Cause.** For one seed in sixteen, the 32 bytes are also a real public key of some other secret. Nothing in them tells
the two apart.

**What was tried.** A key that a person gives must be in the curve's prime-order subgroup, as every generated key is,
which catches the other fifteen. `registry apply` also refuses any seed whose own public key is registered. What remains
is a key that was never registered. Only a signature from each new key could close that, which would change what
snapshotters send the registrar.

**Cost.** Two multiplications on the curve for each new key.

**Test.** `an_old_key_file_is_never_taken_for_a_public_key`, in `crates/client/src/registrar.rs`, is expected to fail.
