# Bug 833: Bug 108 remains for a batch of over 16 senders that 04284e4 has paid completely: a copy without the journal pays an edited row again

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** 04284e4 pays a file of 17 senders, and the current release runs it again. Another machine then pays only the 17th sender's row, with another amount (3 of 3 runs).

**Cause** (by reading). `send_payments` (crates/cli/src/commands/pay/mod.rs) returns early if every row has settled, so it sends no missing marker.

**Suggested fix.** Send the missing markers in that run too, and make it an upgrade step. Otherwise a new batch must search each sender's statement.

**Test.** None yet.
