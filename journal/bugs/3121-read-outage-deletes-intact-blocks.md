# 3121: a read outage of 2 s made a node delete intact blocks

**Found by** a model tester, on c2c08686. The only archive node's volume failed uncached reads with `EIO`. Afterwards no node served 151 blocks with 15,000 confirmed transfers. The scrub alone deleted one block in 3 outages.

**Cause, fix and cost** are those of [3045](3045-transient-read-error-deletes-history.md).

**Test.** `test_bug_3121_outage_at_each_read_of_the_scrub_loses_nothing`.
