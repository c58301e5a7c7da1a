# Bug 1362: `restart accept` names too high a height for a fork that the manifest does not list

Found by a model tester. The command took the lowest common ancestor in the manifest, which says nothing about an unlisted branch.

**Fix.** Each block in `known_blocks` has the height up to which hashes prove its branch to be kept. Both clients report that of their former head, and 0 for any other head (F11).
A proof of ancestry cannot raise that: it needs the discarded branch's leaves, which no listed node has.

**Test.** `test_accept_names_*` in `testing/system/recovery/test_recovery_procedure.py`.
