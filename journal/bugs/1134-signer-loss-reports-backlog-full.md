# Bug 1134 (open): a validator that loses its signer answers `backlog_full`

A model tester noticed it, and another reproduced it.

**How it shows** (measured). After the connection to the signer closes, a validator with almost no backlog refuses submissions with `backlog_full`, and only then with `unhealthy` and the cause.
In five disconnections, 1 to 12 consecutive submissions got that code. Both codes tell a client to retry, and nothing is admitted.

**Cause** (by reading). `check_sealing` reads the replica's status, which lags. `send_intake` reads the connection, but returns only `false`, which `send_candidates` reports as a full backlog.

**Why it is open.** No fix was tried. `check_sealing` could read the connection too, which leaves only the requests that are in progress.

**Test.** `test_bug_1134_*` in `testing/regressions`, which is expected to fail.
