# Bug 1450 (open): a restarted validator needs direct links to a supermajority

It was found by reading, during the fix of [bug 1132](1132-failed-link-halts-minimal-quorum.md). Earlier releases have it too.

**How it shows.** One of four validators is stopped, and the link between two others has failed. One of those two restarts. It stays in its recovery, and the chain halts until the link returns.

**Cause.** Recovery needs statements from a supermajority (C18), and a validator accepts only those that come directly from their signers.

**Why it is open.** The vote requests of R10 cannot carry statements as they are. An answer also has the asker's latest vote, which reveals a restored disk (C19).
The statement's signature does not cover that vote, so a relay could remove it. The fix is a signature over both, which changes the signer's protocol. It was not tried.

**Test.** `testing/system/consensus/test_restart_through_common_peer.py`, which is expected to fail.
