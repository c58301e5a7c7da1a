# Bug 3322: one lagging node makes a gateway reject its queued payments

A model tester found it.

**How it showed** (measured). Two instances shared a journal, and the second one's node took 3 s per disk sync. The balance covered one of six queued payments. Three more were released and rejected with AM04, an hour before their deadline.

**Cause.** `fetch_funds` subtracts the journal's submitted amounts from the balance. The second instance saw the first one's decision in the journal, but read a balance from before that settlement.

**Fix.** That of [bug 3082](3082-partitioned-node-gives-stale-balance.md) ended it: the read of the balance is linearizable, and follows the read of the journal. The tester's script then left five payments queued.

**Test.** `test_instance_with_a_lagging_node_does_not_release_spent_funds`, an extended test. The tests of bug 3082 cover the read itself.

**Cost.** None beyond that fix.
