# Bug 607: `upgrade` ignores cross-check programs that are not running

Found by an independent model tester.

**How it showed.** With `warm_cross_checks = false`, an upgrade was accepted although those programs lacked the version. The loss of 7% then halted the chain.

**Cause.** A node announced only its running executors, so admission concluded that the loss of an implementation halted the chain already.

**Fix.** A validator starts each idle program for a `hello`, again when its file changes, and after a failure with exponential backoff. Its `RuleSupport` includes the cross-checks that it would start on demand.

**Test.** `test_bug_607_upgrade_checks_stopped_cross_checks`, an extended test, fails on 04284e4.

**Cost.** Up to three short-lived processes at each start, and one `stat` per idle program every 250 ms.
