# Bug 3064: `--retry-rejected` skips rejected rows of an archived file

A model tester found it on the previous release, where all 1,000 rejected rows of 1,000,000 became `unknown` once their blocks were only in an S3 store with 50 ms for each read.

**How it showed under rule version 4** (measured once, with the tester's script). Lookups by order now continue while they make progress, so 991 rows settled. Nine stayed `rejected` without a retry, and the command exited with 1.

**Cause** (inferred for those nine, and reproduced through a proxy). A lookup that times out proves nothing, so the row is sent in its first attempt again, which returns the old rejection. The run took that for its own result, and retries no row twice.

**Fix.** A result is the run's own only above the height that the run had verified before it sent anything. `--cancel` already had such a rule.
The script then paid all 1,000 rows, in 37 s (measured once).

**Test.** `test_rejected_row_is_retried_although_its_lookup_has_timed_out` in `testing/system/payments/test_repeat_with_changed_options.py`.

**Left.** Equal lookups of 1,000 archived references without creation times still do not converge: six found 126 to 583 receipts (measured). They report that in `known_from`, and `pay` no longer makes them.

**Cost.** None.
