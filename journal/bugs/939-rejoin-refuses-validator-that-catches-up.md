# Bug 939: `node rejoin` refuses a rotated validator that is catching up

A model tester found it on 63476180. After a replaced disk, the command exited with "the node is no validator", and the halt lasted.

**Cause.** It judged the first status, whose membership was that of genesis. A replaced operator key was refused for the same reason.

**Fix.** While the node may be behind, the command waits for a membership that has both keys. Each block renews the timeout.

**Test.** `testing/system/governance/test_rejoin_with_replaced_key.py`, for both keys.

**Cost** (counted). On a node that is behind or reaches no supermajority, a wrong key is reported after two minutes without a block, instead of at once.
