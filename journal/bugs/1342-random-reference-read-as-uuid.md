# Bug 1342: `payment` did not find one random reference in 64

Found by a model tester. It is fixed.

**How it showed.** Without `--created-at`, `payment` exited with 3 for a settled row whose `payment_reference` has the version and variant bits of a UUIDv7.

**Fix.** If that derived time is in the future and has no outcome, `payment` looks the reference up. About one random reference in 10,000 gives a past time, and still needs `--created-at`.

**Tests.** `test_bug_1342_*` in `testing/system/payments/test_payment_files.py`.
