# Bug 3044: a distant validator never votes after a restart

A model tester found it on c2c08686.

**How it showed** (measured). With 50 ms blocks and a round trip of 260 ms, a restarted validator stayed 8 to 12 heights behind for the 60 s of the run. Before the restart it had voted.

**Cause.** A fetched block arrives a round trip after its claim, so block sync keeps a constant lag. Only the proposals and votes of the heights in between close it, and a node kept 8 messages of each peer: 3 or 4 heights.

**Fix.** It also keeps up to 64 earlier messages of each peer, within 256 KiB. That covers every lag that block sync holds with its 8 requests. It handles them only at their height,
and only if it has not fetched that block, so that a node far behind executes nothing more. The validator votes after 3 to 5 s (measured three times).

Raising the limit of 8 was rejected: it counts proposals of any size, and every new round handles all of those messages again.

**Cost.** Up to 256 KiB of encoded messages for each validator, while the node is behind.

**Limits** (by reading). With collectors a node gets no certificate of a later height, so this does not apply. Block sync gains on the chain only while a round trip is under 8 block intervals.

**Test.** `test_bug_3044_*` in `crates/protocol/replica/tests/protocol/catch_up.rs`.
