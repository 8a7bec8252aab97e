# A gateway shared a port with itself

**Status:** fixed.  **Found by:** an independent test of the guides.

**How it showed.** With `listen` set to the port for TLS, it started in silence, and half of all handshakes failed.

**Cause.** Gateways share their ports, so the kernel allowed the second listener, and chose between the two by lot.

**Fix.** A server refuses to start if the two addresses overlap.

**Cost.** None.

**Test.** `a_process_does_not_share_a_port_with_itself`.
