# An `SSL_CERT_FILE` that was made readable was not read again

**Status:** fixed.  **Found by:** a tester, by reading.

**Cause.** The file was read again only if its length or times changed, and `chmod` changes none of those that we looked at.

**Fix.** While it has a fault, it is read for each new connection. That also covers a folder's permissions, and a read error that passes.

**Cost.** Those reads.

**Test.** `a_faulty_file_of_authorities_is_read_again_although_its_length_and_times_are_the_same`.
