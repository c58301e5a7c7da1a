# Bug 1059: without client state, `verify` and `audit` fail while a third of the stake is silent

A model suspected it, and a model-written test showed it on 913b5352.

**How it showed** (measured). The validator with 62% of the stake is stopped. A new machine lists the other three. `verify` of a valid receipt and `audit` of an intact directory exit with 1, in 2 of 2 runs, and advise `--node`, which was given.
`header` succeeds there, with a warning. Both commands pass with client state, and in a halt in which 82% of the stake runs.

**Cause.** A client without a verified header reads without `min_height`, which L6 refuses. Only `header` then repeated the read without the barrier.

**Fix.** The three commands share that fallback and its warning, also in the audit's search for its anchor. They trust the listed nodes as they already did with client state.

**Test.** `testing/system/audit/test_verification_in_halt.py`. Both cases failed without the fix.

**Cost** (by reading). The fallback starts after the timeout of 10 s, which an audit incurs twice.
