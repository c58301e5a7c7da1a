# Bug 1175: a correct fork procedure logs that `trusted_header` must be replaced

A model tester found it on 1030e087.

**How it showed** (measured by the tester, 2 of 2 runs). The validators of the kept branch resumed finality before the emptied one started. That one logged
`trusted_header may not be the kept branch's head`, and then voted. The warning and the runbook told the operators to change the header on every node.

**Cause.** The search for a later block (F8) also finds the new blocks of the resumed chain. The warning and the runbook omitted that case.

**Fix.** Both name it first, and say that it needs no action. The validator still logs the warning in that case. Only the text changed, so there is no cost.

| Option, compared by reasoning | Result |
|---|---|
| Ignore blocks that are newer than the node's start | The chain may have resumed before that start, and a wrong clock would hide the kept branch |
| Log only after the node has stayed at the header for some seconds | A slow sync still logs it, and operators who read the logs before `node rejoin` could miss a true one |
| **Name the case** | Chosen |

**Test.** `test_bug_1175_*` in `testing/regressions` requires that every such warning names the case. The tester's version required that none is logged, which does not hold.
