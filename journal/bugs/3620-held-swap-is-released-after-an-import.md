# Bug 3620: after a failed round, a held swap takes effect once its target has imported

A model tester found it in the first fix of [bug 3431](3431-failed-round-counts-as-a-halt-for-a-swap.md).

**How it showed** (measured). After one failed round, a swap to a build that imports and then hangs in its first block took effect, and the chain halted.

**Cause.** That fix changed only when a swap is held. Its release still counted the failed round as a halt, in which an import suffices.

**Fix.** Both use one definition of a halt, which needs a disputed block or the reported halt.

**Test.** The second case of `test_bug_3431_*`. **Cost:** that of bug 3431.
