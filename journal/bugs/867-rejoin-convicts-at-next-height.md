# Bug 867: a rejoined validator is convicted at the height after its permit

A model tester of the fix of bug 416 found it. The lost disk and an absent validator had finalized a block that the others lacked, and had entered the next height's rounds.

**Cause.** The validator declined its turns only at the permit's height.

**Fix.** It declines them at the next height too (C20).

**Test.** `test_bug_867_*` in `crates/protocol/replica/tests/protocol/operator_commands.rs`.

**Cost.** If all validators rejoin with a permit, the second block also takes one more round per validator.
