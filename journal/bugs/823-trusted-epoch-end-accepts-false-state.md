# Bug 823: A trusted header that ends an epoch admits a false state

Found on 04284e4 by a model tester. Replaced validator keys certified another state root for that block, and both clients showed a false
balance.

**Cause.** A block's hash commits to the next membership, which authenticates its voters unless the block ends an epoch.

**Fix.** For such a block, both clients also verify its child, which holds its result.

**Test.** `test_bug_823_*` in `sdk/python/tests/test_sdk_state.py`, which failed with the SDK of 04284e4.
`testing/system/light_client/test_trusted_header_at_epoch_end.py` covers the commands too.

**Cost.** Such a header is unusable until the next block is final.
