# A web page that followed a dozen projects could read nothing more

**Status:** fixed.  **Found by:** a tester on real processes, in Chromium.

**How it showed.** With two servers over plain HTTP and twelve followers, every other call failed, and blamed the servers.

**Cause.** Each follower held a stream, and without TLS a browser opens only six connections to a server.

**Fix.** In a browser, no stream goes to such a server. Followers ask for each batch once it is due.
We first allowed each page three. But pages do not know of each other, so two tabs could still use up the connections.

**Not chosen.** One shared stream would carry every project's result, and followers that are at different epochs could not share it.

**Cost.** Those followers poll, so they hear of a batch a little later.

**Test.** "twelve followers in a page…" and "two tabs leave one of a server's six connections free", in `clients/typescript/test/followers.test.ts`.
