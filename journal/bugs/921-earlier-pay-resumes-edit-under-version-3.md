# Bug 921: an earlier `pay` resumes a row whose edit has settled

A model tester found it on 1853e05. 04284e4 journaled a row of 700 under rule version 2, and could not send it. After the upgrade, another machine paid its edit to 750, and the repeated run paid 700 too.

**Cause.** The fix of bug 107 refuses only lookups, and a journaled order is signed without one.

**Fix.** After the upgrade, a node answers 403 to an earlier client's submission of a body that has no result and whose `unused_through` precedes the upgrade. `pay` then exits with 3.
Refusing all its submissions was rejected by argument: transfers with new references are safe, and would stop too.

**Test.** `testing/regressions/test_bug_921_*`.

**Cost** (counted). After the upgrade, each submission of an earlier client bisects the stored transitions. Its other orders from before the upgrade need the current release too.

**Limits.** As in bug 107, a proxy that adds `User-Agent` defeats it. Bug 107 has the expected-failure test. For a node that has not reached the upgrade, see [bug 958](958-lagging-node-serves-earlier-pay.md).
