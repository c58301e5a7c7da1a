# Bug 804: A node with `trusted_header` fetches every block from one slow peer, and shows no progress or cause

A model tester found it on 04284e4.

**How it showed.** A validator that was stopped for 600 blocks restarts with a trusted header. Its first peer has a round trip of 0.6 s, and a fast one connects 12 s later. A minute after that it was still `syncing`, with height 0 and no `problem` (3 of 3 runs). One run caught up after 84 s, against 3 s without the header (measured).

**Cause.** It changed the peer only after a failure.

**Fix.** It changes the peer after waiting 5 s for its blocks, logs that with its height, and looks for a newer checkpoint after each cycle.

**Cost.** None known. Speed was not measured. The status still shows no height until the header is reached.

**Test.** `test_bug_804_*`. The one in `testing/system/sync/test_slow_block_source_replacement.py` failed on 04284e4.
