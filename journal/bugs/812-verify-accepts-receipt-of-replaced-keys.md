# Bug 812: `verify --trusted-header` accepts a receipt of replaced keys

Found by an independent model tester.

**How it showed.** A proof kept its block's true header, and had another amount, forged transitions and a certificate by keys that had been replaced before that block. It was reported as valid.

**Cause.** A block's hash commits neither to its own result nor to its voters, and the command took the membership from the proof's transitions.

**Fix.** With the trusted header of the proof's own block, a listed node confirms the proof. Without a node, the proof's membership must hash to the header's `next_membership_hash`.
Not examined: whether the libraries accept a false result for the height of a trusted header that ends an epoch.

**Test.** `test_receipt_of_a_replaced_membership_is_refused` fails on 04284e4.

**Cost.** A receipt of a block that changes the membership needs a node, or the header that began its epoch.
