# Bug 956: a void declaration confirms a swap, and then replaces it

A model tester found it in the fix of [bug 927](927-unconfirmed-swap-replaces-confirmed.md).

**How it showed.** A new operator key had voided a swap. Its repetition with the new key, during a restart of the signer, exited with 0, and never took effect.

**Cause.** The signing record still held the void declaration, with the same target and sequence. The node compared declarations without their signatures, so it listed
the new one as stored. When the signer returned, the record's declaration won the tie.

**Fix** (SW7). A stored declaration that is invalid at the tip confirms nothing. The node's own swap replaces the record's if that is the one which the node last read or wrote.

**Options.** Replacing every declaration whose signature is invalid was rejected: a standby is behind when it gets the signer, and may lack the block with the key that signed a confirmed swap.
So a node that has not read the void declaration since its start still drops the repetition, after status 3.

**Test.** `test_bug_956_*` in `protocol/pending_changes.rs`.

**Cost** (counted). One signature check per membership change, read of the record and stored swap.
