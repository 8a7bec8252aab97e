# A web page that followed a dozen projects could read nothing more

**Status:** fixed for one page.  **Found by:** a tester on real processes, in Chromium.

**How it showed.** With two servers over plain HTTP and twelve followers, every other call failed, and blamed the servers.

**Cause.** Each follower held a stream, and without TLS a browser opens only six connections to a server.

**Fix.** In a browser, at most three streams go to one such server. Further followers ask for each batch once it is due.

**Not chosen.** One shared stream would carry every project's result, and followers that are at different epochs could not share it.

**Cost.** Those followers poll, so they hear of a batch a little later. Pages do not know of each other, so two tabs with three followers each can still use up one server's connections.

**Test.** "twelve followers in a page…", in `clients/typescript/test/followers.test.ts`. For two tabs it has an expected failure.
