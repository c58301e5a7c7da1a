# Bug 412: no node can serve a block with 40,000 batches

A model tester found it on 04284e4. Each request for that block's batches took over 10 s, and the joiner named every correct peer as faulty.

**Cause.** The server read and searched the block's whole manifest for each batch of a response.

**Fix.** A request reads the manifest once. A response ends at 2,048 batches or after 0.1 s of reading (Y1). The client stores short responses together, because each insertion writes the whole manifest. Halving the count after a timeout was not needed once the server bounds its own work.

**Test.** `test_bug_412_*` in `crates/storage/storage/tests/ledger/batches.rs` and `testing/system/sync/test_serving_block_with_many_batches.py`. Since bug 402 no correct proposer builds such a block, so the faulty validator of that test and of bug 414 proposes it.

**Cost.** One more round trip per 2,048 batches of a lane.
