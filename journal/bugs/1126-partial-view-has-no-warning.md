# Bug 1126: a validator that reaches no quorum on a live chain shows no warning

A model tester found it. It is a regression from the fix of [bug 1104](1104-swap-through-partly-connected-validator-halts.md).

**How it shows** (measured). A validator's link to a peer with 62% of the stake fails, and it still gets blocks. `qledger status` with only that node prints `live`, no margin and no missing validator.
With a failed link to 11%, it names that peer. In the set-up of bug 1104 the node also omits `qledger_quorum_margin_ratio`, is ready, and exports `qledger_isolated` as 0.
Before that fix, `status` named the missing validators, and the metric was 0.
By reading, `QledgerThinQuorumMargin` therefore clears for that node when its margin falls to 0 (O84), and its page hides the votes (M119).

**Cause** (by reading). `margin_stake` is now null in this state. `status` prints `unavailable_operators` only with a margin, and no alert rule covers the absent metric. `/v1/halt` still lists those operators.

**Fix.** `status` and the page list those operators without a margin. `QledgerThinQuorumMargin` also fires for a live, voting validator that is not isolated and exports no margin.

**Cost** (counted). None.

**Test.** `test_bug_1126_*` in `testing/system/governance/test_partial_view_warning.py` and `testing/web`, and a case in `deploy/alerts-test.yml`.
