# Bug 3661 (open): a node with a bad sector shows a member whether another member's order has a result

A model tester found it. It is a remainder of [bug 3630](3630-status-shows-a-foreign-order.md).

**How it shows** (measured). With the unreadable, unindexed block of bug 3370, an unsigned foreign body gets `forbidden` if its order has a result, and 503 otherwise. The caller needs the account's key, the reference and the second.

**Cause.** The search fails only for an open order, and the fix of bug 3630 checks only two other causes in advance.

**Possible fix,** not tried. A third exception would be wrong: decide PR3 before the screening, and search for no forbidden order.

**Test.** None.
