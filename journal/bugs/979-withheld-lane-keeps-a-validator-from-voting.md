# Bug 979: a validator from which a lane is withheld never votes

The simulator found it: seed 300,079,074 on 3a291c0. **It is open.** No answer is wrong, and finality continues.

**How it showed.** "Does not vote", 90 s after the heal. A Byzantine validator floods its lane for ever, and withholds it from the node.
In the last 65 s, none of the node's 1,194 header requests was answered, and it fetched all 324 blocks (simulated).

**Cause.** A validator serves only unfinalized batches (C30). With 2 ms of latency, the others finalize a block before the first request arrives, which is sent after 10 ms.
The node then fetches the certified outputs (C25), is lagging, and gives up its turns as the proposer (C13). If a quorum needs its vote, the block is not finalized,
and its batches are still served.

**Fix.** One was tried and not kept.

| Option | Result |
|---|---|
| Each `Lane` keeps the entries that the latest block finalized, and `list_headers` and `serve_batches` use them too | The seed and all 32 schedules of the test pass. But `returning_region_with_small_windows_does_not_delay_blocks` fails, with a batch wait of 185 ms and a limit of 100 ms |
| The node reports the lane as missing (not tried) | Proposers omit it only if a third of the stake does so (C29) |

That latency test, with its own seed 0 and five others (simulated):

| Seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| `max_batch_wait_ms` without the change | 76 | 31 | 36 | 31 | 36 | 308 |
| With it | 185 | 37 | 34 | 37 | 35 | 323 |
| `window_p99_ms` without the change | 440 | 243 | 240 | 239 | 239 | 485 |
| With it | 275 | 241 | 242 | 241 | 238 | 485 |

`max_batch_wait_ms` omits a wait that ends with a block fetch instead of the batches. Without the change, seed 0 has two such waits: correct nodes 4 and 12 never get the batches of
height 205, and finalize it 417 and 416 ms after its proposal. So that test passes only because of the omission.
Seed 5 exceeds the limit either way. The next step is to find why those nodes lack the batches, and then to count such waits and apply the change.

**Test.** `test_bug_979_*` in `testing/simulator/tests/regressions.rs` is expected to fail, and did in 9 of 32 schedules.
