# `registry apply` reported success for orders that it had not read

**Status:** fixed.  **Found by:** a review, on real processes.

**How it showed.** A file began with a comment, and its lines ended in a lone carriage return. The command said that the registry already said all of that, and
the revoked key went on voting. Seven kinds of file were also refused for a byte order mark, with no cause named.

**Cause.** Each command turned bytes into text in its own way. And a file with no orders looked like one that had been carried out.

**Fix.** `files::read_text` reads every file that a person may have saved. One call of `encoding_rs` handles the marks and UTF-16, and each of Unicode's
line ends becomes `\n`. Anything else is refused with its line. By itself, that reads the file as meant. A file with no orders is refused too, which by itself ends the
false success, also for a file that was cut short.

**What the first fix missed.** A comment still hid orders from a program that passed its own text to `plan_changes`. So did one that ended a file with no
line end, when a file with a byte order mark was joined to it. That line is now refused: to split it there could turn a comment into an order. And an empty
`--submitters` file founded a network in which nobody could vote or be added.

**Rejected.** Guessing an encoding that has no mark. UTF-16 that a shell appends to a UTF-8 file is valid UTF-8, and would hide behind a comment, so a NUL is refused.

**Tests.** `crates/tidemark/tests/operators/saved_files.rs`, `crates/client/src/registrar.rs`, and `crates/types/src/files.rs`.
