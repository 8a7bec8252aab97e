# Anchoring stopped if a batch took a few seconds to reach the log

**Status:** fixed.  **Found by:** a tester on real processes.

**How it showed.** Four validators offered batches of 70 kB over one link of 320 kbit/s. None was anchored, in 132 connections. No release had this bug.

**Cause.** [The probe of silent connections](../clients/dead-connections-cost-an-epoch.md), from `63d92701`, took a ping that waited behind an upload for a dead connection, and cut each offer after about 2.3 s.

**Fix.** Since `8d572391`, only clients probe. A failed test had led to that before the tester reported.

**Test.** The test of stalled uploads that the probe had broken. The tester's script was not run again.
