# Bug 3654: without its index, a node does not start if a sealed segment has a bad sector near its end

A model tester found it. **It is open,** and c2c08686 has it too.

**How it showed** (measured, 2 of 2 runs). The node exited with "cannot open the ledger: cannot read blocks/000000000065.log", although its peers had those blocks.

**Cause,** not traced: probably the rebuild of the open orders reads the unindexed blocks, and gets the scan's error for the last record's header.

**Possible fix,** not tried: list that segment's heights as unreadable at the start, as for a sector in its middle.

**Test.** `testing/system/storage/test_start_with_bad_sector_in_sealed_segment.py`, an expected failure.
