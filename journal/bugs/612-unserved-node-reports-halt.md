# Bug 612: A removed validator reports that a live network is halted

Found by an independent model tester.

**How it showed.** It printed "HALTED", fired `QledgerHalted`, and stayed ready at a frozen height.

**Cause.** Peers keep a session with a seed or an unknown key, but send only heartbeats. The node counted them as reachable stake.

**Fix.** A validator counts as connected only after its first message on the session. The node is then isolated, and its `problem` says that its key may have been removed.

**Test.** `test_removed_validator_reports_no_halt` fails on 04284e4.

**Cost.** None.
