# Bug 815: One honest node that answers in 400 ms keeps `pay` from signing a row of an older batch, whatever `--timeout` is

A model tester found it on 04284e4.

**How it showed.** A row is rejected, its sender is funded, and the payment window passes. With one of four listed nodes 400 ms away, every `pay --retry-rejected --timeout 60` exits with 3 after 0.9 s (measured, 9 of 9 commands). At 20 ms the row settles.

**Cause.** `search_indexes` uses K4's fixed wait of 375 ms (crates/client/client/src/failover/hedging.rs) for a lookup that needs every answer. Once the survey has marked the node unavailable, the wait is 94 ms. `check_references` fails at the first incomplete set of answers.

**Elsewhere** (not run). With TLS, a round trip of 125 ms suffices. An order without `--created-at` then reads the whole statement, and `find_release` and `find_receipt` ignore such a node. The SDK has the same waits.

**Fix.** It ended with the changes to the lookups in db0049d and 870608a.

**Test.** `testing/system/payments/test_retry_through_distant_node.py`. With the program of 04284e4, all three retries exited with 3.
