# Bug 999: after a restore of all validators, one that was down cannot catch up (open)

A model tester found it with bug 942.

**How it shows.** All validators are restored from backups, and keep their archive store. One is then stopped at a height that the abandoned branch also has, until its peers have pruned that height.
It exits with "the chain has forked". With `resolved_fork_height`, which the backup guide requires, it exits too, and asks for an empty `data_dir`.

**Cause.** The store holds two certified blocks of that height. The node accepts its own only if peers confirm it or link it to the synced state (Y11), and peers serve no archived block.

**Option** (by reasoning, not built). The node could follow the hash chain through the store, from the synced state down to its block.

**Test.** `testing/regressions/test_bug_999_*` is an expected failure.
