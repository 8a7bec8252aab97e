# One in sixteen old key files passed for a public key

**Status:** fixed.  **Found by:** a review.

**How it showed.** A key file from before secrets had a mark is bare hex. If its owner sends that to the registrar by
mistake, it may be published.

**Cause.** For one seed in sixteen, the 32 bytes are also a real public key of some other secret. So the same line, `add` and
64 digits, is a mistake from one person and a correct order from another. No program can refuse the one and obey the other.

**What was tried.** A key must be in the curve's prime-order subgroup, which catches the other fifteen. A seed whose own
public key is registered is refused, and so is [the public key of a seed that slipped
through](published-secret-is-registered.md). So what is published is a secret that has never had a vote, and never will.
A mark on public keys would help only if bare ones were refused, as every existing file of orders has them. Clients could
mark an old file when they read it, but a key that was never registered has had no client, and older clients could not read
the file afterwards.

**Fix.** Bare keys are now refused after all. `keygen` prints `tidemark-public-` before the hex, and that form is read wherever hex is. Orders,
`--submitters` and `--registrar` take a new key only with the mark. A key that is public already may stay bare, and JSON is still written as hex.
An error about an order quotes no word with 64 hex digits in it. It used to print a key that stood in quotes.

At first a switch, `--unmarked-keys`, let bare keys in for programs that compute them. That was a mistake. The refusal named the switch,
so whoever had been sent an old key file was told how to publish it, and once it was set in the environment it applied to every later file. The switch is gone.

**Cost.** Programs that compute keys and hand them in bare stop working, until they put the 16 characters of the mark before each. By the
cause above, no fix could spare them. Someone may still mark a secret by hand, so the older defences stay.

**Tests.** `an_old_key_file_is_never_taken_for_a_public_key`, in `crates/client/src/registrar.rs`, and `crates/tidemark/tests/operators/marked_keys.rs`.
