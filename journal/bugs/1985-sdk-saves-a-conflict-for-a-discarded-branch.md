# Bug 1985: the Python SDK saves a conflict for a proof of a discarded branch

**Fixed.** A model tester found it.

**How it showed** (measured). A restart had resolved a fork, and its manifest named both branches. One listed node replayed a receipt or a proof of absence from the discarded branch, below the base.
The SDK saved a conflict, which stops every client of that state directory. The commands refused the same answers, and got the right outcomes from the honest node.

**Cause.** `chain.py` took every contradiction between two valid certificates for a conflict. The Rust client excepted one case: a proof of inclusion that refutes a block of a named fork.
By reading, it also saved a conflict if the discarded header was next to a cached one, ended an epoch, or belonged to a branch that the manifest does not name ([1986](1986-verify-accepts-a-receipt-of-an-unnamed-branch.md)).

**Fix.** One rule in both clients (F11): a header of an earlier incarnation that the head's history contradicts is an invalid answer. The function that builds a conflict applies it.
A stored head that is refuted still stops the client, because an answer has relied on it.

**Limit.** Of two headers from before the accumulator, neither is proved. They remain a conflict, unless the manifest refutes one.

**Test.** `sdk/python/tests/test_sdk_restarts.py`, and `testing/system/recovery/test_proofs_of_discarded_branch.py`.
