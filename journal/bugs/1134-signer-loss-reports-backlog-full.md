# Bug 1134: a validator that loses its signer answers `backlog_full`

A model tester noticed it, and another reproduced it.

**How it shows** (measured). After the connection to the signer closes, a validator with almost no backlog refuses submissions with `backlog_full`, and only then with `unhealthy` and the cause.
In five disconnections, 1 to 12 consecutive submissions got that code. Both codes tell a client to retry, and nothing is admitted.

**Cause** (by reading). `check_sealing` reads the replica's status, which lags. `send_intake` reads the connection, but returns only `false`, which `send_candidates` reports as a full backlog.

**Fix.** `check_sealing` reads the connection too. A request that admitted nothing and has a `backlog_full` row repeats that check, which covers a disconnection during the request.

**Limit** (by reading). A paced request that has already admitted some rows still gets `backlog_full` for the others, because an error would say that nothing was admitted.

**Cost** (counted). One more read of the connection's state per request.

**Test.** `testing/system/failover/test_refusal_after_signer_loss.py`. It failed without the fix.
