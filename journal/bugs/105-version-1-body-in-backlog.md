# Bug 105: An order whose version 1 body waits in a backlog is paid again

A model tester found it on 04284e4. During a halt, a node admitted both the stored bytes of an order and its unique retry.

**Cause.** A body of version 1 neither checks nor consumes a payment id, and the lookup reads only finalized receipts.

**Fix.** Honest nodes no longer admit that body ([bug 104](104-version-1-body-during-backfill.md)). Under rule version 2, one that a faulty validator
withholds, or that was admitted before an upgrade, can still settle. Rule version 3 skips it (V28).

Letting it consume its payment id was rejected: it has no `unused_through`, so it would also have to be skipped unless the window covers 1,024 heights.

**Test.** That of bug 104.

**Cost.** That of bug 104, and a new rule version.
