# Bug 3642 (open): near the sustained rate, copies keep the burst pool empty after a halt

A model tester found it. It is a remainder of [bug 3020](3020-resends-sustain-overload.md).

**How it shows** (measured, four validators, a refill of 2,048/s). With an empty pool and 63 or 73% of the refill rate, a pause of 5 to 15 s left every block full, about 38% of it with copies.
The median call took 3 to 4 s instead of 0.6 s, still after 230 s. At 46% it ended. With the default limits, 63% is far above the brief's peak. No transfer was lost.

**Cause** (by reading). D8 refuses hedged copies only at a node whose own flows are late. Another node accepts them, and its lane gets an equal share of each block, which keeps the originals late.

**Possible fix,** not tried. Also refuse a copy while the pool is empty and the backlog of all lanes exceeds one refill.

**Test.** None.
