# Bug 879: On an upgraded chain, `node check` passes an executor of older rules, and the node reports no problem in the halt

A model tester found it on d5fc9e3. It is a remaining case of bug 807.

**How it showed.** A chain was upgraded from rule version 1 to 3, and the 62% validator was configured with the executor of 04284e4. `node check` exited with 0. After the restart the chain halted, and that node was ready (3 of 3 runs).

**Cause.** `node check` compared the program with the genesis. The executor failed at each block, and the status hides a restarting executor in a halt.

**Fix.** The node writes an upgraded chain's version to `rule-version`, which `node check` reads. A primary executor of older rules is a voting error of its own, which a halt does not hide.

**Options.** The admin socket answers only while the node runs, and the newest checkpoint can precede the upgrade.

**Test.** `test_bug_879_outdated_primary_fails_node_check_and_readiness`, an extended test, fails without the fix.

**Cost.** One small file. Until this release has run on the data directory, `node check` still knows only the genesis.
