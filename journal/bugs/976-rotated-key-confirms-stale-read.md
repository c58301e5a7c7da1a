# Bug 976: the answer of a rotated key confirms a stale read, and allows a second payment

A model tester found it. The stale read is also in 04284e4.

**How it showed.** A validator caught up across a key rotation from the former key's process, which stayed at the rotation's height. It served a stale balance, and admitted a second payment under rule version 1.

**Cause.** An open read barrier stored answers by validator id. It counted the former key's bound under the new membership, in which another key had precommitted later blocks.

**Fix** (L3). A membership change removes the answers of replaced keys from every open barrier, including the node's own. The barrier then asks the new key.

**Test.** `testing/system/consensus/test_read_barrier_with_former_key.py`. Both cases with the trigger failed without the fix.

**Cost** (counted). A read that is open during a rotation waits for a repeated query, or is refused if the new key is not connected yet.
