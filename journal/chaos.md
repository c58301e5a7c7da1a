# Seeded bugs and fault scenarios

All figures are measured on a shared, heavily loaded 32-core machine, with the runs restricted to 8 cores.

## Building seeded bugs

Production code may have no switch, and a plain `cargo build --release` must yield the faulty binaries.

- Rejected without building: a proxy that corrupts a correct executor's replies. It cannot corrupt an idle account or
  keep a wrong state, so it would test less than a real bug does.
- Rejected without building: a nested Cargo build per patch. It would compile the dependencies again.
- Chosen: one package whose build script writes a patched copy per bug, which a one-line binary includes. All copies
  share the workspace's compiled dependencies. One copy costs 11.6 CPU seconds, against 9.6 at `opt-level = 1` and 2.4
  at 0. They stay optimized, because the scenarios run them at peak load.

Triggers are ordinary transactions on accounts that the load never uses. Nondeterminism needs 64 of them in one block,
because one has an even chance of giving the correct receipt.

## Byzantine nodes

They wrap the production replica and rewrite its effects. Equivocators need a common attack height without a side
channel, so the signal is a transfer with a special amount, which all of them see in the same block.

A Byzantine proposer with 4% of the stake would give one side 66%, but proposes once in 25 heights. With 28%, all of it
inside `flat`, the sides see 62% and 66%, and it proposes every few heights.

For double-signing the honest validators are split by implementation. The second side then has everything except a third
agreeing implementation, so that dropping Q2 alone forks the chain (`testing/defects/q2-dropped.patch`).

## What the scenarios found

No safety bug: all 29 cases passed on their first run, and the three weakened quorum rules were caught.

**A restarted proposer forgot the dispute.** In a 180 s `long-halt` at 15,000/s, one node's memory jumped from 156 to
448 MiB after a restart, and the next restart finalized a block in the middle of the halt. That block was correct and
lacked the triggering transfer, so no safety check failed, but the halt was not clean. A restarted validator signs from
two rounds ahead of its peers; if it is that round's proposer, it proposed a fresh block before it had seen any vote.

- Rejected without building: no fresh proposal in the first rounds after a start. That delays every restart and genesis.
- Chosen: recovery answers carry the disputed block. The report is unproven, so it serves for one proposal and never
  vouches for the block's time. The same run then stayed on its block, with a peak of 164 MiB.
  `crates/protocol/replica/tests/restart_in_dispute.rs` is the regression test, and `long-halt` now checks the block's hash.

If every node restarts at once, the disputed block is still forgotten, and the next block may or may not hold the trigger.

**The memory check of `long-halt` was wrong at first.** It limited growth after the first quarter of the halt, and failed
for 60 s at 40,000/s: 156, 260, 274 and 287 MiB by quarter, against a limit of 238. The growth was the batch cache filling
to its configured 192 MiB, and then the API's set of recent admissions, bounded at 4M ids. Adding those to the limit would
have let a short run hide a leak of every transaction. The limit is unchanged instead, and a halt too short to fill the
caches in its first quarter shrinks them. The same run then used 166, 182, 189 and 192 MiB.

An independent check by a model that did not write the change found it as strict. Both limits, the load and the duration are
unchanged, and smaller caches cannot raise the first quarter's baseline. Two gaps remain: a short run no longer tests the default
cache sizes, and, as before, the 20 s run cannot detect a leak of every transaction (40 MB, against an allowance of 64 MiB). The later
change that checks the block's hash had weakened two things, both now restored: a restarted node passed with a height below the halt's,
and the hash check passed on a report without results.

**A halt that lacks only Q3 lets timeouts grow.** A validator cannot tell colluders from slow cross-checks, so such rounds
do not count as disputed: they took 0.8, 1.0, 1.3 and 1.5 s in turn. `majority-collusion`, which also restarts the
Byzantine nodes, resumes in 3.3 s, against 0.04 to 0.6 s in `majority-divergence`. These figures predate the change that counts such rounds as disputed (C15).

**A restarted node reports `live` for 3.5 s during a halt,** because it counts the time without finality from its own start.
Its height and reads are correct meanwhile.
