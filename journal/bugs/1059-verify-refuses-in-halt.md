# Bug 1059 (open): without client state, `verify` and `audit` fail while a third of the stake is silent

A model suspected it, and a model-written test showed it on 913b5352.

**How it shows** (measured). The validator with 62% of the stake is stopped. A new machine lists the other three. `verify` of a valid receipt and `audit` of an intact directory exit with 1, in 2 of 2 runs, and advise `--node`, which was given.
`header` succeeds there, with a warning. Both commands pass with client state, and in a halt in which 82% of the stake runs.

**Cause** (by reading). A client without a verified header reads without `min_height`, which L6 refuses. `header` then falls back to `get_recent_membership`, and `crates/cli/src/trust.rs` does not.

**Possible fix** (not tried). Share the fallback and the warning of `header`.

**Test.** `testing/regressions/test_bug_1059_*`, which is expected to fail.
