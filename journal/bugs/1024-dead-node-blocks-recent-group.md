# Bug 1024: one dead listed node keeps a sender from signing a recent group

A model tester found it. With one of four listed nodes dead, `group sign` and `sign_group` timed out for a new group, although the preparer and the signer
gave the same creation time. Two long-running SDK clients failed for 11 of 20 groups (measured by the tester).

**Cause.** K16 lets a cached header that is up to 60 s older serve as the bound, so two clients derive different bounds from one time.
If the signer's was the lower one, K21 required a lookup, which needs every listed node.

**Fix.** In both libraries a signer with a creation time first verifies and caches the header at the legs' `unused_through`, if that exceeds its cached bound
and the window covers it. The rule for the bound is unchanged: that header counts only if it is at least 60 s older than the creation time, and a lower
`unused_through` of the caller still applies. If the header is unavailable, the lookup follows as before.

**Test.** `testing/system/payments/test_group_with_stopped_node.py`. Without the fix, the command exited with 3 and the SDK raised `UnavailableError`.
It also checks that a creation time of 1 ms earlier, or in the SDK a lower `unused_through`, still needs every node.

**Cost** (counted, not measured). At most one more header to verify for each signing, limited to a quarter of the timeout.
