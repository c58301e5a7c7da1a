# Promises under faults

A model-written check of 4bf4db58 against [recorded histories](../../testing/history/README.md), by a model that wrote none of the product.
It found no wrong answer, fork, lost result or second payment. Three runs failed, and they exposed [one open defect](#findings) of the product.

All figures are measured, on one 32-core machine. Concurrent runs shared 6 cores, and later 16, so none says anything about latency.
Every run is listed, and no failed run was repeated with its seed.

## Promises

[docs/internals/promises.md](../../docs/internals/promises.md) has the wording of the numbered ones. **New** marks those added or changed since 604e341.

| Promise | Checked by | Result |
|---|---|---|
| P1: one block and root per height, and never a faulty implementation's | Histories; divergence and Byzantine scenarios | Held |
| P2: a finalized transfer survives any crashes | Histories; `crash-all`, `lost-batches` | Held |
| P3: reads are finalized, linearizable and monotonic | Histories; `linearizable-reads`, `split-brain-reads` | Held |
| P4: a dispute halts finality until three implementations agree | Divergence scenarios; `clearing-day` | Held |
| P5: a double proposal is proved, and no honest validator is accused | `split-equivocation`, `isolated-witness`; histories | Held |
| A1 to A9, A13 and A16: exactly one execution, and true results, refusals, proofs and statements | Histories | Held |
| K16 to K23: a retry pays at most once | `two-gateways`, the SDK's gateways | Held |
| **New:** K25, a hidden rejection pays no row twice | Races of `pay`; `testing/signing` | Held |
| **New:** K26, nor does a body of version 1, but for the fault model's one case | `testing/signing`, with d329190 as the previous client | Held |
| **New:** parity repairs a checkpoint without a peer, and no answer comes from damage | Damage runs | Held, with finding 1 |
| **New:** a validator with the smaller signing record contradicts no vote | Histories; `stale-disk`, `copied-disks`, `duplicate-node`, `faulty-nodes` | Held |
| **New:** a returning validator catches up, and its transactions get results (C25, C27) | Histories | Held |
| **New:** a block above 4 MiB is fetched in ranges (Y13) | Damage runs: a returning node got blocks of 85,042 and 92,836 receipts | Held |
| **New:** the executors' own hash kernels and imports follow the specification | Differential runs; the model's replay of each history | Held |
| **New:** an overload is refused, and what is admitted executes (D2, D5) | `overload`; 90,825 responses of status 429 in history 840201 | Held |
| **New:** members' exports reconcile, and read only their blocks | `clearing-day`: 60 members' exports in 4 s | Held |

## Recorded histories

Each is `qledger-chaos run SCENARIO --seed SEED --block-interval-ms MS OPTIONS`, with five validators unless stated.
**SDK** counts the Python SDK's verified answers, without stream blocks. Each `two-gateways` run also paid 1,000,000 orders exactly once.

| Scenario | Seed | ms | Options | Faults | Transactions | SDK | Result |
|---|---|--:|---|--:|--:|--:|---|
| `random-faults` | 840201 | 1000 | `--rate 15000 --seconds 180 --accounts 100000` | 15 | 3,551,421 | 1,613 | Passed |
| `random-faults` | 840203 | 50 | The same | 22 | 2,897,972 | 6,794 | Passed |
| `random-faults` | 840206 | 50 | `--rate 5000 --seconds 150 --validators 12` | 18 | 770,473 | | Passed |
| `two-gateways` | 840202 | 1000 | `--rate 15000 --seconds 150 --accounts 100000` | 13 | 4,123,082 | 2,962 | Passed |
| `two-gateways` | 840205 | 50 | The same | 19 | 3,337,921 | 2,547 | Passed |
| `clearing-day` | 840204 | 50 | `--rate 15000` | 4 | 675,350 | | Passed |

## Other scenarios

Of 71 cases, 70 passed. Each scenario ran with `--case all` and its default options, so at full length.

| Seeds, in order | Scenarios |
|---|---|
| 840301 to 840307 | `lost-batches`, `split-equivocation` (**`collectors` failed, finding 2**), `majority-collusion`, `majority-double-sign`, `minority-divergence`, `lying-sync`, `stale-disk` |
| 840308 to 840314 | `byzantine-collectors`, `isolated-witness`, `withheld-batches`, `faulty-nodes`, `shared-bug`, `consecutive-bugs`, `standing-swap` |
| 840315 to 840320 | `crash-all`, `copied-disks`, `duplicate-node`, `split-brain-reads`, `linearizable-reads`, `majority-divergence` |
| 840321 to 840326 | `version-2-bugs`, `lost-implementation`, `full-disk`, `retention`, `dead-proposer`, `overload` |

With the scenarios of 0bc8b4b4 and the same product, 17 more cases passed: `split-equivocation` (840330, and `collectors` with 840332 and 840333),
`majority-double-sign` (840331), `client-failover --short` (840334) and `lost-batches` (840335).

## Executors, payments and damage

The differential runner found no mismatch in any of the four executors: 165 seeds from 840400 and 124 from 841000, under both rule versions.
The four tests of `testing/signing` passed. The remaining runs used scripts that are not in the repository.

**Races of `pay`** (seed 840501). Three clients paid each of eight files for 100 s, with an 8 s window, while the sender was funded in steps to over twice
the total. Each attempt drew lying, dead, pruned or honest nodes, `--retry-rejected`, a lost journal and a kill at random.
After 1,067 attempts, each of the 40 rows had one debit, and every `settled` report named its height.

**Damage runs** had five validators and 200,000 accounts, under `qledger-chaos record --rate 15000`. Three times, all nodes were killed and every checkpoint file with
parity was damaged: in one sector, by truncation, and in 16 KiB. One sector of each was also overwritten on running nodes. One node lost its largest part, one
the end of its block log, and one was down during an 8 s halt.

| Seed | ms | Transactions | History | Files |
|---|--:|--:|---|---|
| 840601 | 1000 | 1,450,057 | Passed | Each was restored exactly, or deleted with its checkpoint |
| 840602 | 50 | 2,167,621 | Passed | **Failed the script's 40 s limit (finding 3), and showed finding 1** |

## Findings

1. **Open: damage during the node's check (V26) can be blamed on a correct executor.** The node logs `refusing to precommit a result`, and withholds that precommit.
   `retry_after_repair` in `crates/storage/state/src/update.rs` retries once. If the second attempt meets new damage, it repairs the leaf and still returns the root mismatch.
   That cause is from the code, and agrees with the runs below, which overwrote sectors of account files under `bench` with 50 ms blocks. No halt, dispute or wrong
   answer followed. A simultaneous refusal by enough stake to block a quorum was not tested.

   | Seeds | During the damage the node is | Injections | False refusals |
   |---|---|--:|--:|
   | 840701, 840702, 840704 | Paused | 270 | 0 |
   | 840703 | Running, with skewed load | 36 | 0 |
   | 840705 | Running, with uniform load and each write synced | 95 | **5** |

2. **Fixed in the scenario (0bc8b4b4): `split-equivocation --case collectors` timed out without a split.** All four honest validators prevoted the second block,
   probably because a collector's relay (R4) overtook the proposer's first. The checker passed, and every node recorded the proof.
3. **The script's limit was no promise: with 50 ms blocks, the scrub had not reached 26 damaged parts after 40 s.** It advanced through them at about the chain's own
   rate, 128 heights in 6.7 s, so a pass over a full default window takes about 18 minutes per checkpoint (extrapolated). The next injection hit those parts again.
   Two nodes then could not repair one, probably because [two blocks shared a stripe](../../docs/operating/storage.md#checkpoint-parity), and replayed from genesis. At the end all 180 files matched their checksums.

## Not covered

- No recorded history had a Byzantine validator, a power loss, TLS or HTTP/2, an archive store, more than 12 validators or more than 200,000 accounts. `long-halt` did not run.
- The recorder never causes binary outcome 6, and the checker accepts every `backlog_full`. A kill keeps unsynced writes.
- No time bound was checked for a returning lane (4 s) or for admission (0.5 s). No peer lied about a block's ranges.
- The executors ran only on a processor with AVX-512 and SHA-NI, so their other hash paths did not.
- These new promises have only their own tests: an executor's thread limit and child processes, the replacement of an operator key, the order of sync requests (N23),
  a standing swap to a faulty cross-check, and a group's extensions in Python.

## Earlier checks

The check of 82b1597 and 59eac50 found no wrong answer either. This file's history has its runs.

- **[Fixed](../cutoff-reads.md): member exports were about five times slower** than in d329190, so `clearing-day` at 15,000/s with 50 ms blocks exceeded its 300 s for them.
- The history checker did not know refusal 11, `history_incomplete`. It accepts that only for a unique body at a node that lost its disk, and no longer accepts refusal 7.
- The SDK's check rejected five doctored records: a false cancel, a wrong index, a false absence, a wrong balance and an omitted receipt. It has no test in CI.
- The author of some of the code ran the recorder and checker on 82b1597 with 16 machines in four regions, TLS, 100 ms blocks, 20,000 accounts, and 170 s at 15,000/s.
  Three machines lost power, a region was cut off for 12 s, and then all 16 lost power. The check passed, with 2,568,339 transactions and 21,127 linearizable reads.
