# Bug 504: An export keeps every later hold in memory

Found by an independent model tester.

**How it showed.** Twelve exports at a past height aborted a node after the member had made and voided 1.2M holds.

**Cause.** The snapshot builder kept an entry for each hold that was created after the height.

**Fix.** The hold's release removes the entry, unless the table that was read has that hold. The Rust client uses the same builder.

**Test.** The extended test in `testing/system/limits/test_export_memory.py` fails on 04284e4.

**Cost.** None measured.
