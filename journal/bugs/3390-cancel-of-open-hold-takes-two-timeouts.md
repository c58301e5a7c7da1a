# Bug 3390: `cancel` of an open hold takes two timeouts in a halt

A model tester found it. The fix of [bug 3082](3082-partitioned-node-gives-stale-balance.md) caused it.

**How it showed** (measured). With `--timeout=6` the command ended after 12.0 s, with the correct status 3.

**Cause.** It read the hold's view twice, for its output and for its status, and each read waited for the read barrier.

**Fix.** The status uses the view of the output. That read still has its own timeout, which starts after the cancel's.

**Test.** `testing/system/clients/test_cancel_of_open_hold_in_halt.py`.
