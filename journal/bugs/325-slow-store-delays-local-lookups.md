# Bug 325: A slow archive store delays the lookup of recent payments

A model tester found it on 04284e4. Lookups of receipts on the node's disk took up to 5.6 s.

**Cause.** Every lookup by reference also searched the archive.

**Fix.** It skips the archive for a payment whose unique body settled in a stored block, because no older receipt outranks that one.
A stored rejection or cancel still needs the archive, which may hold a settlement.

**Test.** `test_bug_325_*` in the archive tests, which failed with the fix reverted. The tester's 16 lookups took about 0.01 s each (measured once).

**Cost.** Such an answer's `known_from` is that of the stored blocks.
