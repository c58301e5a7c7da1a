# Bug 603: An early `node rejoin` has no effect

Found by an independent model tester.

**How it showed.** The command exited with 0 at a node that was catching up, and the halt continued.

**Cause.** A permission is for the node's current height, and lapsed when the node fetched later blocks.

**Fix.** The command renews the permission at each new height, and exits with 0 only once the signer is active. After two minutes without a block it exits with 3.

**Test.** `test_accepted_rejoin_ends_the_halt` fails on 04284e4.

**Cost.** The command now blocks until the validator may vote.
