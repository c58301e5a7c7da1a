# Bug 608: Another spelling of the configuration's path ends `swap --program`

Found by an independent model tester.

**How it showed.** A restart through a symbolic link silently returned to the faulty executor.

**Cause.** The stored table was compared with the one whose path had been resolved against the configuration's path.

**Fix.** The table is stored and compared as it is written. A stored absolute path is compared with its links resolved. A start that ends a swap's program logs a warning. The record of contradicted builds still uses the resolved path (see bug 610).

**Test.** The test in `test_bug_608_patched_program_lost_by_path.py` fails on 04284e4.

**Cost.** None.
