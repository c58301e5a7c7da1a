# Bug 819: 400 concurrent `send_payment` calls that need a lookup exhaust the file descriptors of a Rust gateway

**Open.** A model tester found it on 04284e4.

**How it showed.** Four healthy nodes are listed over HTTP/1.1, with a limit of 1,024 descriptors. Of three rounds of 400 payments without a creation time, about 146 of the first and all of the third were `Unknown`, with "Too many open files" (measured, 2 of 2 runs). With a recent creation time none fails.

**Cause** (by reading). Each call sends its own lookup to every node (`search_indexes`, crates/client/src/payment_lookup.rs). `LOOKUP_PERMITS` covers only `check_unprotected_bodies`, and `RawClient` keeps any number of idle connections for 20 s.

**Elsewhere** (not run). A gateway's retries after an outage, `adopt_payment_results`, `find_payment`, `get_payment_view` of a hold, and `get_account`.

**Suggested fix.** Coalesce lookups, as the SDK does. Limit the open and the idle HTTP/1.1 connections per node.

**Test.** `testing/regressions/test_bug_819_concurrent_lookups_exhaust_descriptors.py`, an expected failure.
