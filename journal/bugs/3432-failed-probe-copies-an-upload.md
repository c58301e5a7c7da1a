# Bug 3432: on a slow uplink, one failed probe makes the SDK upload a second copy

A model inferred it from each connection's byte count and the SDK's code, after a test failed under [uneven stalls](../uneven-stalls-light.md).

**How it shows.** At 300 kbit/s two copies of a batch do not fit the timeout, so its outcome is unknown.

**Cause.** The upload delays the probe, the node counts as unavailable, and its open request goes to another node too. The window of K31 does not count that copy.

**Fix.** Within a limited window, a failed probe starts no copy. The Rust client had the same mistake.

**Tests.** `test_failed_probe_copies_no_upload_in_a_limited_window` in `sdk/python/tests/test_sdk_failover.py`, and `test_bug_3432_*` in `crates/client/client/src/failover/hedging.rs`.

**Cost** (by reasoning). On such a link, a node that goes silent during an upload holds it for two thirds of the timeout, so that chunk can end as unknown. The failed probe still sends later requests to another node.
