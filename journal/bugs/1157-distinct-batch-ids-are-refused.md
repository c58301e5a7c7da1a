# Bug 1157: `pay` refuses another sender's id in another case, and visibly different Greek and Thai ids

Found by a model tester. It is a regression of the fix of bug 1063.

**How it showed.** `jan-2027` was refused after another sender's `Jan-2027`, even with a new `--journal`. So were ids that differ by sigma and omicron, or by a Thai consonant.

**Cause.** Every journal with an equivalent id was a conflict. UTS #39 gives lower-case sigma the prototype `o`, and merges several Thai consonants.

**Fix.** With `--journal`, another journal is a conflict only if it has a sender of the file, or the recipient and amount of a row. Sigma and the Thai consonants keep their code points (K22).

Keeping every letter whose prototype is in its own script was rejected by reasoning: Arabic and Persian keyboards give different code points for yeh and kaf, so one file would be paid twice.
The other pairs of the report stay equivalent by design: Cyrillic ze and `3`, the forms of yeh, dotless `i`, and differences of case.

**Test.** `test_bug_1157_*` in `testing/regressions`.

**Cost** (counted). One set of the file's recipients and amounts for each journal with an equivalent id.
