# Bug 602: A swap is lost while the remote signer is down

Found by an independent model tester.

**How it showed.** `swap` reported success, and a clean restart returned the node to the faulty executor.

**Cause.** The only durable copy of a declaration was the signing record, and the reply did not wait for it.

**Fix.** The node syncs its own declaration in its `operations` record before either the admin socket or the API replies, and restores it at its start. Waiting for the signer instead would make a swap impossible while the signer is down.

**Test.** `test_bug_602_reported_swap_survives_a_restart` fails on 04284e4.

**Cost.** One more sync per swap. The record's format is unchanged.
