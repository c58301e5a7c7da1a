# Bug 3432 (open): on a slow uplink, one failed probe makes the SDK upload a second copy

A model inferred it from each connection's byte count and the SDK's code, after a test failed under [uneven stalls](../uneven-stalls-light.md).

**How it shows.** At 300 kbit/s two copies of a batch do not fit the timeout, so its outcome is unknown.

**Cause.** The upload delays the probe, the node counts as unavailable, and its open request goes to another node too. The window of K31 does not count that copy.

No fix was tried, and it has no test.
