# Bug 320

Found in 04284e4 by a model tester. Backfill from the only peer with the history took 0.35 blocks/s.

**Cause.** Each block was requested from four peers in rotation.

**Fix.** A block is requested from every peer until one has it, and from the last supplier second.

**Cost.** A gap that no peer can fill costs at most four requests a second. Speed was not measured.

**Test.** `test_bug_320_*`. The one in `testing/system/sync/test_backfill_from_one_peer.py` failed on 04284e4.
