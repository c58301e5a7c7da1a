# Bug 946: the indexes of a false history survive the loss of its blocks

A model tester found it in the fixes of bugs 895 and 897.

**How it showed.** An observer had followed former keys, and lost `blocks/` and `checkpoints/`. On the true network it paid five settled orders again, and denied their receipts.

**Cause.** Only a stored header is compared with the network. Without one, `index/` and `pruned-payments/` stayed, and counted as searched heights.

**Fix.** A start deletes the runs and filters that reach above both the head and the newest intact block. Every other run is below a header that Y11 checks.

**Options.** Deleting them at a state sync misses a short chain, which is fetched block by block. A block hash in each run would change a released format, and decides nothing for pruned heights.

**Cost.** Two directory syncs at each start (counted). A node that loses all blocks and checkpoints fetches the last day's payment ids again, as after a replaced disk.

**Test.** `testing/system/sync/test_indexes_of_false_history.py`.
