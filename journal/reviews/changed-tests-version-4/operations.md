# Changed tests: changes before the upgrade

| Test | Change | Why |
|---|---|---|
| The simulator's joiner | It runs under every rule version again, and passes the node's check at submission | Under versions 1 to 3 that check refuses the addition, which halted seed 100000173 |
| `test_released_network_activates_each_rule_version` | It upgrades from version 1 to 4 in one step, and is renamed. No test passes through versions 2 and 3 on one chain any more | Nothing checked the executors for those steps, so they are refused, and the unreleased `upgrade --rule-version` is deleted |
| The two tests of `test_spare_executors.py` that restart the signer | They no longer wait for the spare's reconnection | Bug 1385 is fixed |
| Bug 1095 | Its expected failure of c2c08686 is restored, as `test_executor_cpu_share.py` | The bug is open |
