# Bug 824: `group sign` ignores `--created-at` beside `--unused-through`

Found on 04284e4 by a model tester. With a late height and pruned nodes, a settled group was signed and paid again.

**Cause.** A height selected the offline check, which never read the creation time.

**Fix.** With a creation time the command asks the nodes, and takes the lower bound. Both libraries' offline checks refuse a creation time.

**Test.** `test_bug_824_*` in `sdk/python/tests/test_order_outcomes.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** An offline signer must omit the creation time.
