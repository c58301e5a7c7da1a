# Bug 1049: A wrong result with Q2 is not recorded as contradicted

Found by a model tester. Open: no fix was tried.

**How it showed.** With `min_implementations` 2, two implementations that halted the chain with the same wrong result may not be recorded as contradicted. `swap` then accepts one of them, which can halt the chain again.

**Cause** (by reading). Since the fix of bug 1026, `record_failed_round` keeps `agrees_with_q2` for both results if both have Q2, so `finalize_height` exempts the losing one.

**Options.** Clear `agrees_with_q2` if an opposing result has Q2 (not tried).

**Test.** None yet.
