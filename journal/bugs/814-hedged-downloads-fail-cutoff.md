# Bug 814: On a 25 Mbit/s link, hedged copies of its own downloads make `cutoff balances` fail, although all nodes are healthy

**Open.** A model tester found it on 04284e4.

**How it showed.** With 1,000,000 accounts and four listed nodes behind one downlink, the command fails after 62 s and 194 MB (measured, 3 of 3 runs). With one listed node it succeeds after 16 s and 49 MB. At 50 Mbit/s it passes, and at 16 Mbit/s it fails even with one node.

**Cause** (by reading). Four pages are downloaded at once (crates/client/src/cutoff.rs). A download is hedged after a fixed 3 s although its bytes arrive (failover/hedging.rs), and `get_bytes` (raw.rs) limits the whole response to 10 s, whatever `--timeout` is. Each copy restarts from its first byte.

**Elsewhere** (not run). Full blocks' receipts in the other cut-offs, statements and streams, `get_bodies`, and the SDK.

**Suggested fix.** Hedge or time out a download only when no bytes arrive for an interval, and bound it in total by the call's timeout.

**Test.** `testing/regressions/test_bug_814_hedged_downloads_fail_cutoff.py`, an expected failure.
