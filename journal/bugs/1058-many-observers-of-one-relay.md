# Bug 1058 (open): the reads of many observers of one relaying validator time out

A model suspected it, and a model-written test showed it on 913b5352.

**How it shows** (measured). Only one validator lists 20 observers. With consecutive reads without `min_height` at all of them, 128 of 200 were refused. With reads at eight of them, at most 1 of 80 was.

**Cause** (by reading). A validator relays one query per 125 ms (L7), and a read barrier times out after 2 s. This is the limit of the fix of [bug 977](977-two-observers-of-one-relay-time-out.md).

**Possible fix** (not tried). One statement for the nonces of all waiting observers, which needs a new message.

**Test.** `testing/regressions/test_bug_1058_*` (extended), which is expected to fail.
