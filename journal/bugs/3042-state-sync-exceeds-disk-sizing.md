# Bug 3042: after short outages, checkpoints took almost twice the documented disk space

A model tester found it on c2c08686, where two state syncs took the checkpoints to 5.7 times the state. **The split checkpoints of 38d78ad4 ended it.**

**Cause.** A download was a whole state beside the node's own. The temporary gap in the history then made the node keep a full copy of each checkpoint file, and the genesis state stayed too.

**What changed.** A download shares the unchanged keys, which are two thirds of a state, with the local checkpoint and so with the genesis state. A copy is now the XOR of up to 32 files.

**The original script on version 4** (measured, 4M accounts, one run): 1.11 times the state at first, 1.74 after one outage and 2.16 after two. Its limit is 3.
With three outages on an overloaded machine it was 1.75, 1.70 and 1.83, with a peak of 2.25.
The disk sizing gave 2.17 for this node: 1.5, a third for the genesis state, and a third for a state sync. It now gives half a state for the sync, because the peak was above that.

A node still keeps the copies after its gap is filled. They are now small, and deleting redundancy would need its own proof that the history stays complete.

**Test.** `a_download_resumes_and_shares_the_unchanged_keys_of_the_local_state` in `crates/storage/storage/tests/ledger/large_state.rs` bounds a download's size.
