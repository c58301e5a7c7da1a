# Final promise check

A model-written check of 61662d13, by a model that wrote none of the product. Validators lost power 221 times under load, and all eight at once in 20 of those faults.
**No confirmed result was lost, no order was paid twice, and no answer was false.** One of the two runs failed one check: nodes said `unknown` where A3 promises a receipt ([bug 1970](../bugs/1970-unknown-while-the-index-is-rebuilt.md), open).

A [repetition on 89aa4e42](#repetition-after-the-last-fixes), with 57 more power losses, passed every check. The other sections describe the first two runs.

All figures are measured, and every run is listed.

## The question for separate machines

Do the promises hold when validators lose power under load, so that every write without a sync is gone? A killed process keeps the page cache, so one machine cannot show that.
The guard's record, a remote signer's record and a state that is [split into parts](../large-state-storage.md) have never met a power loss. Eight validators and one client machine are the fewest that give
each of the four implementations a machine, and the largest one enough validators to lose one.

## Promises

P1 to P5 are the project's five promises, as the [fault model](../../docs/concepts/fault-model.md) states them. [promises.md](../../docs/internals/promises.md) has the wording of A1 to A20.
**New** marks a check that this review added.

| Promise | Source | Checks | Result |
|---|---|---|---|
| One block and root per height, certified by three implementations, and equal to the model's | P1 | `agreement`, `certificate`, `chain_link`, `execution` | Held |
| A confirmed transfer survives the crash of any set of nodes | P2 | `receipt`, `durability`, `exit_status` | Held |
| Reads are finalized, linearizable and never move backward. A starting node answers once it has caught up | P3, A13 | `finalized_read`, `min_height`, `linearizable_read`, `monotonic_node`, `monotonic_command`, `restart_freshness` | Held |
| Correct executors cause no dispute, and finality resumes once a quorum is connected | P4 | `false_dispute`, `recovery` | Held. No executor was faulty |
| No honest validator is accused, also after a lost disk | P5 | `false_accusation` | Held. No proposer was Byzantine |
| An order executes at most once, and never after its cancel | A1 | `exactly_once`, `order_once`, `cancelled`, `payment_once`, `single_outcome` | Held |
| `expired` is final, and has a valid proof of absence | A2, A16 | `expired`, `proof` | Held |
| A resend or lookup of any age returns the first result, or `unknown` | A3, A20 | `stale_result`, `payment_lookup`, `receipt` | Held |
| Only a node that lacks history says `unknown` | A3 | `unknown` | **Failed in run 2** |
| A transaction that is sent until it has a result gets one | A4 | `unresolved` | Held |
| Only signed transactions execute. Refusals, proofs, statements and errors are true | A5 to A9 | `signature`, `refusal`, `proof`, `statement`, `response_format` | Held |
| The SDK's outcomes and balances are true, and a stream loses and repeats no receipt at another node | A10, [SDK](../../sdk/python/README.md) | `sdk_gateways.py` | Held |
| `pay` pays each row once, from any copy and after any crash, and reports it truly | [Member guide](../../docs/integrating/member-guide.md#pay-a-file) | **New:** `row_paid_once`, `row_result`, `row_unresolved` | Held |
| Each header commits to its ancestors, and every node proves them, also after pruning | [Ancestry](../../spec/ancestry.md) | **New:** `ancestry`, `ancestry_proof` | Held |
| After a power loss, the signer's and the guard's records converge without an operator | [Guard](../../docs/operating/guard.md) | The logs | Held: no refusal, error or exit |
| A node needs no repair after a crash. With an empty disk it syncs, and votes again | [Storage](../../docs/operating/storage.md) | The logs, `recovery` | Held |
| An unpruned node's history passes an audit | [Auditor guide](../../docs/integrating/auditor-guide.md) | `qledger audit` | Held on all four in run 2. In run 1, three audits exceeded the script's 40 s and have no result |

## Method

The [history checker's README](../../testing/history/README.md#power-losses) has the commands. Eight validators ran on virtual machines with 2 cores, and the clients on one with 8, for 8.3 core-hours.

- A power loss killed the processes without closing their connections, and dropped the unsynced writes of an ext4 volume. That volume held the data directories, both records of each signer, and the keys.
- The volumes were limited to 2,000 operations a second, to widen the time between a write and its sync. The replaced machine of run 1 had no limit.
- The state of 1.5M accounts is 72 MB, so it is stored in parts. A checkpoint was due at least every 16 heights, and the lifetime of an order was 20 s.
- Four nodes kept only 256 heights. Two validators had a remote signer, one of them on another machine. The API used TLS.
- Beside the recorder, two SDK gateways paid the same orders. Four clients ran `pay` on copies of the same files, and a fifth of those runs were to be killed. Each node was asked for a proof of ancestry twice a second.
- Each machine logged its starts and disk losses, so the checker applied its stricter rules for a history with a fault log.

## Results

| | Run 1 | Run 2 |
|---|--:|--:|
| Block interval; transactions a second | 200 ms; 5,000 | 100 ms; 10,000 |
| Power losses of one validator; of three (37% or 38% of the stake); of all | 7; 3; 5 | 6; 13; 15 |
| Partitions; pauses; replaced machines | 3; 2; 1 | 0 |
| Heights; transactions sent | 1,990; 2,085,082 | 1,271; 1,957,936 |
| Linearizable reads; proofs of absence; proofs of ancestry | 31,690; 1,129; 4,825 | 17,838; 913; 1,830 |
| Runs of `pay` that ended; rows paid | 1,206; 2,020 | 461; 960 |
| The SDK's proved payment outcomes; stream blocks | 34,024; 3,924 | 14,500; 2,306 |
| Checkpoints written by all nodes; mean time that a node spent on them | 1,162; 61 s | 2,532; 56 s |
| From a process's start to its first vote: median; maximum | 1.4 s; 2.5 s | 1.3 s; 3.5 s |
| Violations | None | 33 of `unknown` |

Run 1 followed a fixed schedule. The replaced node lost power during its state sync. Another node was down for 92 s, synced a new state over its old one, and lost power a second later. Once, all nodes were down for longer than the lifetime.
Run 2 drew a power loss every 2 to 6 s for 170 s. At the end, each pruning node held 5 block segments of 35 and 24, the index had merged runs of 256 heights, and in run 1 the pruning nodes had deleted the genesis values.

**The power losses dropped data.** Each machine appended to a file without a sync. In 216 of the 221 cases, bytes of it were missing. The other five were early in run 1, when the script compared only sizes, which a file with a zeroed end keeps.

## The checker detects corrupted records

- `pytest testing/history` has at least one doctored history for each check, and fails if a check has none. This review added ten for payment files and ancestry.
- `corrupt_host_history.py` corrupted the real records of both runs in 13 ways, and each was detected. They include a false cancel, a false absence, a wrong balance, an omitted and a repeated stream receipt, a paid row reported as rejected, and a wrong subtree.
- The three checks of logs and audits have no such control. No run had a build that omits a sync; the simulator's [deliberate defects](../../docs/internals/testing.md#deliberate-defects) cover that.

## Findings

1. **[Bug 1970](../bugs/1970-unknown-while-the-index-is-rebuilt.md), open.** It was reproduced on one machine, with a control. The check stays strict, so a repetition can fail on it.
2. **[Bug 1971](../bugs/1971-power-loss-reported-as-disk-damage.md), open.** A partly written index run is reported as disk damage.
3. **The checker was wrong about clocks.** Its first pass reported 14 and 9 false `too_early` refusals, because it took a fault log to mean that all nodes share the recorder's clock. All 23 orders were within 30 ms of the 60 s limit, and 21 came from one machine.
   It now allows 100 ms on separate machines, where it used to accept every `too_early`. The same two histories were checked again.

## Repetition after the last fixes

A second model, which also wrote none of the product, ran the check once on release builds of **89aa4e42**. **Every check passed.** The checks, the machines and the configuration were those of run 1, and the run took 3.6 core-hours.
From that commit to ca3322db, the only product code that changed is the ISO 20022 gateway's, which this check does not cover.

| | Run 3 |
|---|--:|
| Block interval; transactions a second | 200 ms; 5,000 |
| Power losses of one validator; of three; of all | 5; 4; 5 |
| Partitions; pauses; replaced machines | 2; 2; 1 |
| Heights; transactions sent | 1,139; 1,252,760 |
| Linearizable reads; proofs of absence; proofs of ancestry | 17,945; 748; 3,004 |
| Runs of `pay` that ended; rows paid | 732; 1,220 |
| The SDK's proved payment outcomes; stream blocks | 20,664; 2,186 |
| Checkpoints written by all nodes; mean time that a node spent on them | 907; 47 s |
| From a process's start to its first vote: median; maximum | 1.6 s; 4.6 s |
| Power losses that dropped unsynced bytes | 57 of 57 |
| Audits that passed; corrupted records that were detected | 4 of 4; 13 of 13 |
| Unresolved transactions; logged errors; exits | 0; 0; 0 |
| Violations | None |

The schedule was fixed. One power loss occurred during a partition, and two of all nodes were 4 s apart. The replaced node lost power during its state sync, synced again and voted.

- **Bugs 1970 and 1971 did not occur, and are still open.** This run had half of run 2's load, so it does not show that they are gone.
- All 28 warnings followed a fault. The validator with a signer on another machine lost its connection to it four times. In one partition it changed to its observer key for 2.5 s, and its peers logged a key mismatch.
  Four nodes logged a round without a quorum at the end of that partition, which had cut off three of the four implementations. The height was finalized 0.7 s later.

## Not covered

- Three failures at scale: a diverging majority, an equivocating proposer, and a sync of 40M accounts. [Scenarios](../../docs/internals/chaos.md) and [an earlier check](promises-under-faults.md) cover the first two, without power losses.
- On this volume, any sync also saves all creations and renames, and no 4 KiB block is half written. So a missing sync of a directory and a torn sector cannot show.
- The ISO 20022 gateway, members' tokens, holds, groups, archive stores, backups, restart manifests, upgrades and membership changes. The client machine never lost power.
- `pay` with a corrected file or `--cancel`, and lying nodes.
- The nodes do not log a checkpoint's start, so it is not known how many power losses interrupted one.
