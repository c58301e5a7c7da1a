# Bug 977: two observers of one relaying validator refuse half of their reads

A model tester found it. **It is open.** No answer is wrong.

**How it showed.** Only one validator listed two observers. With consecutive reads without `min_height` at both, 10 of 20 got 503 after 2 s (measured). With reads at one of them, none of 10 did.

**Cause** (by reading). A validator relays one nonce per second (L7), so it serves each of two observers at intervals of slightly over 2 s. A read barrier times out after 2 s.

**Fix.** None was tried. A shorter relay interval is a candidate.

**Test.** `testing/regressions/test_bug_977_*`, which is expected to fail with two readers.
