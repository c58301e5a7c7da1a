# Bug 2010: a signer that drops a lock or a round raises no alert

**Fixed.** Never released. Nothing wrong was signed.

**How it shows.** In `faulty-node --case restart-repeated:guarded`, every signer dropped its lock. The guards restored it, but no log line or metric named a refusal. The only trace was the warning that also follows a power loss.

**Cause.** The gate found the difference of the statuses, and merged the records. That gave the signer a later lock, so the request ended with `RecordChanged`, and the refusal was discarded.

**Fix.** The gate keeps that refusal, and answers the next request that signs or ends a recovery with it. The node repeats refused requests anyway.

**Option not taken.** A refusal inside the error would not reach the metrics of a node with a remote signer, which only closes the connection.

**Test.** `disagreement_is_reported_although_its_merge_restarts_the_node` in `testing/guard/tests/differential.rs`.
