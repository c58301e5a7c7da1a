# 3123: a past balance got 410 if the node pruned that height during the read

**Found by** a model tester, on c2c08686. A node with an archive store answered `history_unavailable` for its oldest local height, and 200 for the same request afterwards.

**Cause.** `get_balance` chose the ledger without its archive once, before the search. The check after the search then saw the pruned range, and nothing repeated the read with the archive.

**Fix.** `search_local_first` repeats the search with the archive if the local history no longer suffices after it.

**Test.** `test_bug_3123_search_continues_in_the_archive_if_its_height_is_pruned` prunes a simulated ledger at each step.

**Cost.** Such a request searches twice.
