# Bug 999: after a restore of all validators, one that was down cannot catch up

A model tester found it with bug 942.

**How it shows.** All validators are restored from backups, and keep their archive store. One is then stopped at a height that the abandoned branch also has, until its peers have pruned that height.
It exits with "the chain has forked". With `resolved_fork_height`, which the backup guide requires, it exits too, and asks for an empty `data_dir`.

**Cause.** The store holds two certified blocks of that height. The node accepts its own only if peers confirm it or link it to the synced state (Y11), and peers serve no archived block.

**Fix** (Y11). Where the peers' headers end, the node follows the hash chain through the store, down to its block. Hashes select the branch, so the store need not be trusted.

**Cost** (counted). The node waits 20 s for its peers, and then reads every archived block of its outage. It does so only where it would otherwise exit.

**Test.** `testing/system/recovery/test_restore_of_all_validators.py`.
