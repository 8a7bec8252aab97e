# An `SSL_CERT_FILE` with a byte order mark was taken as empty

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** So was one in UTF-16, and one joined with no line feed lost its second authority. The error said only to name the file.

**Cause.** The PEM parser skips what it does not recognise.

**Fix.** `read_certificates` reads all those forms, and reports a file that has more certificates than it can read.

**The first try** (`bf2c7045`) refused a file with a comment in Latin-1, and trusted an authority that a `#` had turned off. Another tester found both.

**Test.** `the_file_of_authorities_counts_as_it_is_now_however_it_was_saved`, in `crates/client/src/connection/route_tests.rs`.
