# Bug 997: `audit` selects the abandoned branch of a store that starts late

A model tester found it on 50419b25. The fixes of bugs 929 and 965 missed this case.

**How it showed.** A store with two branches started at height 897. `audit --from-height 1160` followed the longer, abandoned branch, and failed.

**Cause.** The binary search for the listed nodes' last archived block took an absent height for another branch's, and continued below it.

**Fix.** An absent height below `--from-height` moves the search up. That covers gaps too, without a listing of every segment.

**Test.** `testing/system/audit/test_audit_of_store_without_first_blocks.py`.

**Cost** (counted). At most one more listing per probe.
