# A secret key was taken for a public one, and published

**Status:** fixed.  **Found by:** a review.

**How it showed.** `add` with the contents of a key file put the secret in the registry for ever, about one time in two.
`--registrar` took it too.

**Cause.** Both were 64 hex digits.

**Fix.** A secret's file begins with `tidemark-secret-`, and no order or argument may hold that. Older files are still
read, and [most are caught too](old-key-file-passes-for-a-public-key.md).

**Cost.** Older programs cannot read a new key or share.

**Test.** `a_key_file_that_is_sent_to_the_registrar_is_neither_registered_nor_printed` and the others in
`crates/tidemark/tests/strangers/keys.rs`, and
`an_old_key_file_is_never_taken_if_its_key_is_registered_and_seldom_otherwise`, in `crates/client/src/registrar.rs`.
