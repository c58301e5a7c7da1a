# Bug 3541: a restart before rule version 4 voids no order

A model tester found it.

**How it showed** (measured). A network of c2c08686 forked, and was restarted with the new release. A discarded payment of 777 to Alice's new account 100 executed again, and paid Carol, who had that id on the kept branch.

**Cause.** F13 raises the floor, which only rule version 4 has. The batches of the discarded blocks stay as a backlog, and their expiry heights had not passed.

**Fix.** After a restart, a block with batches is invalid until rule version 4 is in effect, and proposers leave the cut empty. Nodes admit nothing under those versions anyway, and the upgrade expires the backlog.
Dropping the batches at the restart was the alternative. A node that the manifest did not reach would still offer them, and a lane would reuse its sequence numbers.

**Cost.** A rule of the unreleased protocol changes. Transactions that were pending at such a restart never execute, and the simulator no longer expects their receipts.

**Test.** `test_bug_3541_*` in `crates/safety/registry/tests/restarts.rs`.

**The guard** got the same rule from the specification, by another model. Its differential test had failed on the merged tree, and now also gives both a block with such a cut.
