# Bug 712: Four promises had no check

The project's own list of promises named them on 04284e4. None of the new checks found a bug, so the product is unchanged.

| Promise | Test | Result (measured) |
|---|---|---|
| P2 after a power loss | `testing/system/storage/test_power_loss.py` shuts four ext4 images down without a log flush, under load. It is extended, because it needs root | 20 losses of all nodes at once. Every node kept each confirmed transfer at its height, and each data directory passed `audit` |
| Key files and the file of `transfer --resend` are synced | `testing/system/clients/test_client_file_durability.py` reads the system calls of the command and the SDK | The file and its directory are synced, the transfer's before its submission |
| Early evidence | `test_bug_712_*` in the registry's `rules.rs` and the replica's `stored_evidence.rs` | It is not recorded, accepted or proposed below its height, and each happens at that height |
| Hashing without AVX-512 and SHA instructions | `test_bug_712_*` in `test_differential.py` runs the four executors under Valgrind, whose CPU reports neither | They match the model under all three rule versions |

**Controls.** Each power loss must drop a file that the test wrote without a sync.

**A wrong first version.** The images were mounted in the shared mount namespace, and a read after one remount failed with `EIO`. Another process's
copy of the mount had probably kept the shut-down file system alive. The test now has its own namespace.

**Not covered.** A disk that acknowledges a flush and then loses it, and whole executors on a CPU with SHA instructions but without AVX-512.
The unit tests of `paged` and `sharded` compare each supported kernel with a library.
