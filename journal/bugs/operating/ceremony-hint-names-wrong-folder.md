# The ceremony's hints sent an operator to the founding folder

**Status:** fixed.  **Found by:** a review.

**How it showed.** After `ceremony card --dir next`, the hint was `tidemark ceremony deal`. After `close` it was
`finish`, which founds a network.

**Cause.** The hint was fixed text.

**Fix.** It repeats `--dir` and `--key`, and after `close` it names `amend share` too.

**Cost.** None.

**Test.** `each_hint_of_a_later_ceremony_keeps_to_its_folder`, in `crates/tidemark/tests/operators/founding.rs`.
