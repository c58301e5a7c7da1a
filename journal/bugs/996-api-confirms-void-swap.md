# Bug 996: `swap` through the API confirms a void swap

A model tester found it on 50419b25. The fix of bug 974 covered only `--config`.

**How it showed.** A validator lost its disk, and reached the height of a stale peer. `swap` exited with 0, and never took effect.

**Cause.** The stale peer supplied a used sequence. The syncing validator listed and announced the declaration, which the command takes as its confirmation.

**Fix** (SW5). A validator announces no declaration before it has caught up, and the command takes no confirmation from a syncing node's halt report.
The first fix omitted the validator's own declaration from that report instead. That also hid a confirmed swap after a failover, and failed the test of bug 927.

**Test.** `testing/system/governance/test_void_swap_through_api.py`.

**Cost** (counted). A swap of a validator that still needs `node rejoin` exits with 3 after 30 s, also if it takes effect later.
