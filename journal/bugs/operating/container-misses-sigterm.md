# In a container, a validator that was still starting ignored SIGTERM

**Status:** fixed.  **Found by:** a review.

**How it showed.** A validator that ran as the first process of its own namespace, as it did in our container, was sent SIGTERM while it
read its settings. It went on, so `docker stop` would have waited, and then killed it. That loses nothing.

**Cause.** A server catches the signal only once it has started. Before that the signal simply ends it, which is as safe as a crash. But Linux
drops a signal for a namespace's first process, unless that process catches it.

**Fix.** The compose file and the guide run each server under Docker's own first process, with `--init`.

**Cost.** None. Whoever runs the image in another way must arrange the same.

**Test.** `no_server_is_a_containers_first_process`, in `crates/tidemark/tests/operators/deploy.rs`. It reads those files, and starts no container.
