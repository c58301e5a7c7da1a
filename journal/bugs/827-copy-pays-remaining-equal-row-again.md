# Bug 827: After a rejected row is removed, a copy of the file reports an equal, paid row as `rejected`, and `--retry-rejected` pays it again

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** INV-1 is rejected. INV-2, with the same sender, recipient and amount, is added and settles, and INV-1 is removed. On a machine without the journal, that file reports INV-2 as `rejected`, and its retry pays again (3 of 3 runs). 04284e4 refuses the removal, so the fix of bug 209 caused this.

**Cause** (by reading). Only the first journal records that INV-2 has occurrence 1. A run that only removes rows records no version and closes no row (crates/cli/src/commands/pay/mod.rs, unique.rs). In the copy, `list_row_ids` gives INV-2 occurrence 0, so the file has the first version's digest.

**Suggested fix.** Before a row is reported as rejected or retried, look up its next occurrences, and stop if one has settled that the file lacks. Record a version whenever a file skips an occurrence.

**Test.** `testing/regressions/test_bug_827_copy_pays_remaining_equal_row_again.py`, an expected failure.
