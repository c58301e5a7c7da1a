# Bug 3043: an obsolete download slows a validator's catch-up

A model tester found it on c2c08686.

**How it showed** (measured). With 50 ms blocks, 16,000 buckets and a round trip of 160 ms, a validator was still 45 heights behind 111 s after an outage of 60 s. Block sync alone takes 46 to 52 s.

**Cause.** The download took minutes ([bug 3100](3100-state-sync-requests-each-bucket.md)), and held most connections to each peer. It read the ledger's height only once, so it continued
after block sync had passed its checkpoint. The next one then started at once.

**Fix.** A download ends when the ledger reaches its height. The next one starts only at a lag above the blocks that the node finalized meanwhile, because block sync would overtake it again.
The validator votes after 8 to 15 s (measured three times). That gain is the faster download's, and only the tests show the two rules.

Ending a download once the ledger is near its height was rejected: if block sync is no faster than the chain, every download would end that way.

**Cost.** None measured.

**Tests.** `test_bug_3043_*` in `crates/node/sync/tests/sync/state_sync.rs` and `crates/protocol/replica/src/block_sync/tests.rs`.
