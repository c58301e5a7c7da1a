# Bug 610: A swap erases the contradiction of a minority executor

Found by an independent model tester.

**How it showed.** After a swap away from a contradicted build, `swap` returned to it without `--allow-contradicted`.

**Cause.** Only failed rounds were remembered. A wrong minority fails no round, so its contradiction was the state of an executor that the swap discarded.

**Fix.** The node records a contradiction when it occurs, and announces it (SW5), so `swap` also refuses through another node's API. It applies to the validator that saw it, because other operators may have another build.

**Test.** `test_bug_610_swap_refuses_a_contradicted_build` fails on 04284e4.

**Cost.** None.
