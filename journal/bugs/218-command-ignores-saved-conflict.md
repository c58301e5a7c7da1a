# Bug 218: The next process ignores a saved conflict

Found on 04284e4 by a model tester. A command paid right after another had saved two conflicting certificates.

**Cause.** The conflict was only in memory.

**Fix.** Both clients look for `conflict-*.json` when they open the state directory, and then at most once per second.

**Test.** `testing/system/light_client/test_saved_conflict.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** One directory listing per second. Whoever can produce a conflict, as with retired keys, stops that directory's clients until an
operator moves the file.
