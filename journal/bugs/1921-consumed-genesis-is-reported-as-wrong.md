# Bug 1921: a node reports its consumed genesis checkpoint as a wrong one

**Cause.** A node without a usable checkpoint tries `genesis_checkpoint_path`, and logged `does not hold the genesis state root` whenever that gave no state. A file in the download directory no longer exists after the first start.
The node then fetched a state from its peers, as it should.

**Fix.** The error is logged only for a file that exists. `node check` still warns of an absent one.

**Test.** `testing/system/storage/test_consumed_genesis.py`.
