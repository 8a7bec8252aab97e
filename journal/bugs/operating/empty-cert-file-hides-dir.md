# An empty `SSL_CERT_FILE` hid `SSL_CERT_DIR`

**Status:** fixed.  **Found by:** a tester, by reading.

**Cause.** The folders were read only together with the file, and an empty value had come to mean that there is none.

**Fix.** They are read whenever `SSL_CERT_DIR` is set.

**Cost.** Its authorities are now trusted if it is set alone, too.

**Test.** `tests/known/authority-file-is-misread.py`.
