# Bug 1170: a repeated batch fails over a slow uplink

A model tester found it in 8451ef92. It is a duplicate of [bug 1146](1146-slow-uplink-stalls-large-batch.md#fix), whose expected failures and known issue cover it.

**How it showed** (measured). At 2 Mbit/s, the repetition of a partly settled SDK batch left 28,672 to 32,768 rows unknown (3 of 3 runs). A further repetition settled each row once.

**Cause.** Settled chunks completed quickly and enlarged the chunk window, which has since been removed. Without that window, all chunks start at once, as in bug 1146.
