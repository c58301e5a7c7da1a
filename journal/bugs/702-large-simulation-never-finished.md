# Bug 702: A simulation of 320 validators with standing swaps never finished

**Not reproduced: the seed is slow, and finishes.** A model reviewer had stopped a run after 28 minutes and 14 GB, so a livelock was not excluded.
The seed is inferred to be 71,005,000, the only one of that size in the sweep. The sweep's temporary generator is lost, but this seed draws a standing swap
and an executor bug anyway. It also draws 109 Byzantine validators, each with a twin, that flood rounds and lanes.

All figures are simulated on 53675a7, once each, at optimization level 1.

| Scenario | Simulated time | CPU time | Memory at the end | Result |
|---|--:|--:|--:|---|
| That seed's faults with 32 validators | 8 s | 0.7 s | 27 MB | Passes |
| With 64 | 8 s | 5.9 s | 73 MB | Passes |
| With 128 | 7.5 s | 58 s | 554 MB | Passes |
| The seed itself, with 320 | 9 s | 24 min | 3.4 GB | Passes, with a first block 3 s after the heal |
| 320 correct validators with standing swaps, and a faulty majority executor | | 3 min | Under 3 GB | Finalizes on standing votes |

**Cause.** One thread runs every node, and this seed's cost grows with about the cube of their number. No standing swap begins in it. With 32 and 64 validators,
the number of steps is the same without standing swaps. A livelock would end the run with a violation 90 simulated seconds after the heal.

**Test.** `test_bug_702_*` in `testing/simulator/tests/standing_swaps.rs` is the last row with `QLEDGER_TEST_EXTENDED`, and has 40 validators otherwise.
`qledger-simulator --seeds 71005000` repeats the seed.
