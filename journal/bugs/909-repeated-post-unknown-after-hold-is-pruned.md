# Bug 909: a repeated `hold post` stays unknown once the hold's creation is pruned

A model tester found it. The nodes had the post, but each repeat exited with 3, and executed another rejected post.

**Cause.** Both libraries looked for the release only after they had proved the hold's own receipt.

**Fix.** They first prove the release that any node claims. Its receipt has the hold's sender and reference, so it needs no other. Without a claim they search as before.
The lookup before a signing takes only the first step, because a missed release costs only a rejected signing.

**Test.** `testing/system/payments/test_release_of_pruned_hold.py`: a repeated post, a second signing and a void, by the command and the SDK.

**Cost.** One more lookup after a rejected signing whose hold no node reports as released.
