# Bug 2000: An outdated executor is reported as failing

The extended tests found it on 61662d13, with the executor of 04284e4.

**How it showed.** A validator that started with an executor of an earlier release under rule version 4 said that its executor "has failed". It did not name the rule version or `node reload`. Only `executors` in its status had the cause.

**Cause.** The worker reported an executor's rule version after the import. With partial states it refuses an outdated executor before that.

**Fix.** It reports the version directly after the handshake.

**Test.** `test_outdated_primary_fails_node_check_and_readiness` in `testing/system/governance/test_executor_programs.py`.
