# Bug 310: A settled id reads as `not_received` after a start without the index

A model tester found it on 04284e4, on a node without `index/` and with one damaged block.

**Cause.** The start chose the replay window's buckets to load while another thread was still reading the blocks. That thread found the damage later,
so the block's ids were in neither table.

**Fix.** The start waits until that thread has read the blocks below the checkpoint.

**Test.** `testing/system/storage/test_lookup_without_index.py`. With the programs of 04284e4 it got `not_received`.

**Cost.** Those two steps no longer overlap. Not timed.
