# Bug 3622 (open): a restored payee stays pending if the payer has rotated its key

A model tester found it in the fix of [bug 3521](3521-restored-payee-stays-pending.md).

**How it shows** (measured). It takes that bug's restore and repeated offer, and a rotation of the payer's account key after the settlement. The money has arrived, but the payee reports `pending` after two lifetimes.

**Cause.** The payer signs the cancel only if its order's id is that of the receipt, and derives that id with the current key.

**Possible fix,** not tried. Compare the order's key instead. The journal's receipt lacks the reference, which a fence may have changed, so that needs a new field or a read from a node.

**Test.** `test_restored_payee_settles_an_offer_after_a_rotation_of_the_payers_key`, an extended expected failure.
