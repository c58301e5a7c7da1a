# Bug 615: The page's lookups fail in a halt

Found by an independent model tester.

**How it showed.** With a third of the stake down, every lookup showed `partitioned`.

**Cause.** The page never sent `min_height`.

**Fix.** After that refusal it reads at the node's own height, and says that the answer may be stale.

**Test.** `test_page_lookups_answer_in_a_halt` fails on 04284e4.

**Cost.** None.
