# Bug 944: before rule version 3, an observer that no supermajority lists refuses submissions

A model tester found this regression from the fixes of bugs 856 and 891. An observer that one validator listed answered `partitioned` to every submission under rule version 2.

**Cause.** Admission needed one read barrier, and only the validators that list an observer answer its barriers.

**Fix.** Under rule version 2, an observer's recovery (C18) replaces that barrier. It has fresh, signed statements of a supermajority, which any validator relays.
None of them is above the height that the observer then decides, so with that block it has every block that was final at its start.

**Open.** Under rule version 1, each submission with a reference needs a barrier of its own (bug 891), so such an observer still refuses it.

| Option, by argument | Why it was not taken |
|---|---|
| The recovery, as under version 2 | Reopens the second payment of bug 891 |
| A listing validator runs the barrier | One Byzantine validator could make an honest observer admit a second payment |
| Relay signed statements for each barrier | Sound, but needs new messages and costs every validator a signature per barrier. It was not built, for lack of time |

**Test.** `test_bug_944_*` in `testing/regressions`. Its case for rule version 1 is an expected failure.

**Cost.** Such an observer refuses submissions until one block after its recovery (not measured).
