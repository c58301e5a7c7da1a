# Bug 996: `swap` through the API confirms a void swap

A model tester found it on 50419b25. The fix of bug 974 covered only `--config`.

**How it showed.** A validator lost its disk, and reached the height of a stale peer. `swap` exited with 0, and never took effect.

**Cause.** The stale peer supplied a used sequence. The syncing validator listed and announced the declaration, which the command takes as its confirmation.

**Fix** (SW5). A validator announces no declaration before it has caught up, and its halt report omits its own while it is syncing.
The admin status still lists it, because `swap --config` derives the next sequence from that list.

**Test.** `testing/regressions/test_bug_996_*`.

**Cost** (counted). A swap of a validator that still needs `node rejoin` exits with 3 after 30 s, also if it takes effect later.
