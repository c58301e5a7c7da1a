# Bug 872: a rejoined validator proposes after a round jump or a restart

A model tester of the fix of bug 416 found it. The validator was convicted when an absent one returned during the halt, after a restart of the running nodes, and when two operators rejoined a second apart.

**Cause.** The idle rounds were a difference of round numbers, whoever could vote in them. The permit was only in memory.

**Fix.** Only consecutive rounds count, in which the connected validators could form a quorum. After a restart, the signing record shows a recent recovery of an incomplete record, and the validator assumes that it needed a permit (C20). Requiring every connected validator to vote was rejected, because one Byzantine validator could then halt the chain.

**Test.** `test_bug_872_*` in `crates/protocol/replica/tests/protocol/operator_commands.rs`.

**Cost.** A validator that restarts within two heights of losing its record, or of the genesis, declines its turns there although it used no permit. The fix of bug 919 removes that.
