# The status page called a sound validator unreachable, if its URL had a password

**Status:** fixed.  **Found by:** a tester, in a browser against real processes.

**How it showed.** Opened as `http://user:password@host/`, the page said "This validator is not answering" about one that was ready.

**Cause.** A relative path inherits the password, and `fetch` refuses such a URL.

**Fix.** Paths are resolved against the page's origin and path. The browser itself repeats the password to a proxy that asks for it.

**Test.** `test_the_page_works_at_a_url_with_a_password`, in `tests/api/test_status_page.py`.
