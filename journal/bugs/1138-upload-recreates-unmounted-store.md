# Bug 1138: an upload during an unmount creates the store's directory again

A model tester found it on d050194c. 04284e4 has it too.

**How it showed** (measured by the tester, 3 of 3 runs). Four validators shared a `directory` inside a mount whose mount point they could write. An unmount coincided with an upload, which created the directory under the mount point.
All nodes uploaded there and pruned. After the remount, no node served those heights.

**Cause.** The check that the directory exists and the write were separate steps, and the write creates all missing ancestors.

**Fix.** A write opens the directory, and creates everything through that descriptor's path in `/proc`. Without `/proc`, the descriptor only keeps the mount busy, so a lazy unmount or a rename can still race with it.

**Options** (by reading). A second check after the write would find the directory that the write created. Reading an earlier object before each release would also cover a directory that something else creates, but one lost object would stop all pruning.

**Not covered.** A `directory` that is the mount point itself, or that a script creates, always exists. The archive page requires one inside the mount.

**Cost** (counted). One `open` and one `stat` replace a `stat` for each object.

**Test.** `test_bug_1138_write_never_creates_an_absent_directory` in `crates/storage/archive/src/store.rs`. A rename replaces the unmount.
