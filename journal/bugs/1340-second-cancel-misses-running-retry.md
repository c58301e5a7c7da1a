# Bug 1340: a second `pay --cancel` did not stop a running retry

Found by a model tester. It is fixed.

**How it showed.** A row was cancelled. Another machine ran `--retry-rejected`, and its request was delayed. `pay --cancel` reported the row as `rejected`, after which the
member guide allows paying it in another way. The retry then paid it in the next attempt, so the debt could be paid twice.

**Cause.** A run with `--cancel` sent no cancel for a row whose latest result was one. The retry had already read that cancel, and saw only an unused attempt.

**Fix.** Each such run sends its own cancel, in a new attempt if necessary. That costs one batch record per run. A run never retries a result of its own request.

**Tests.** `test_bug_1340_*` in `testing/system/payments/test_payment_files.py`.
