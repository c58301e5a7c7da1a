# Bug 841: After every machine is upgraded, `pay` pays both a rejected row that 04284e4 added and its correction

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** With 04284e4, two machines run a file, and the first adds a row, which is rejected. After both are upgraded, the first runs its file again, and the second pays that row with a corrected amount. `--retry-rejected` on the first then pays the original too (3 of 3 runs).

**Cause** (by reading). `check_unrecorded_rows` (crates/cli/src/commands/pay/unrecorded.rs) reads the statement, which omits the rejected row, so nothing closes it. A retry never reads the version markers.

**Suggested fix.** Before a retry, require that the file's rows belong to the first version or to a recorded one, and otherwise call `record_file_version`.

**Test.** None yet.
