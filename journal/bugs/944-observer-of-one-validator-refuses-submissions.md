# Bug 944: before rule version 3, an observer that no supermajority lists refuses submissions

A model tester found this regression from the fixes of bugs 856 and 891. An observer that one validator listed answered `partitioned` to every submission under rule version 2.

**Cause.** Admission needed one read barrier, and only the validators that list an observer answer its barriers.

**Fix.** Under rule version 2, an observer's recovery (C18) replaces that barrier. It has fresh, signed statements of a supermajority, which any validator relays.
None of them is above the height that the observer then decides, so with that block it has every block that was final at its start.

Under rule version 1, each submission with a reference needs a barrier of its own (bug 891), and so do the requests of [bug 958](958-lagging-node-serves-earlier-pay.md).
Such an observer now passes barriers with relayed statements (L7).

| Option, by argument | Result |
|---|---|
| The recovery, as under version 2 | Reopens the second payment of bug 891 |
| A listing validator runs the barrier | One Byzantine validator could make an honest observer admit a second payment |
| **Relay signed statements for each barrier** | Chosen. The recovery's messages and its limit of one relay per second suffice |

A direct answer is fresh because its connection is authenticated. A relayed one needs a nonce that the relay cannot predict.
A statement does not show that its signer recovers from an old record, so a validator withholds it from a barrier until it is active.

**Test.** `test_bug_944_*` in `testing/system/observers/test_submission_through_relayed_observer.py` and `crates/protocol/replica`.

**Cost.** Such an observer refuses submissions until one block after its recovery (not measured). 368 reads of 16 clients through one relay took 0.80 s at the median and at most 1.17 s, and none failed or was stale (measured once, over loopback, on a loaded machine).
Some timed out if two observers depended on one validator ([bug 977](977-two-observers-of-one-relay-time-out.md)).
An observer that reaches only a minority refuses a read after 2 s instead of at once.
