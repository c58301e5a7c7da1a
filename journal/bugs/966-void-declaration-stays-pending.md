# Bug 966: a void declaration stays pending

A model tester found it.

**How it showed.** After a new operator key had voided a swap, its repetition was sometimes refused with "already runs".

**Cause.** The signer returned a vote with the declaration after the block that replaced the key. The node added that declaration to its pool without a check, and only the next membership change removed it.

**Fix.** The pool verifies each new declaration against the current membership, whatever its source.

**Test.** `test_bug_966_*` in `protocol/pending_changes.rs`.

**Cost** (counted). One more signature check per new declaration.
