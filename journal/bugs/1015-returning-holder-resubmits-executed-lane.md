# Bug 1015: a validator that was stopped during a rotation resubmits the executed lane

A model tester found it while testing 08da145e, the reverted fix of [bug 998](998-rotation-duplicates-expire-backlog.md). It also occurs without that commit. 04284e4 was not run.

**How it showed** (measured with 08da145e). A validator holds 1,572,864 transfers of another's lane, and stops. The owner's key is rotated, and all settle. When the holder starts,
the backlog rises to 950,273 duplicates, and falls by 2,048 a block. At the holder, 7 of 17 new transfers took over 2.5 s. None was lost.

**Cause** (by reading). A takeover claim is broadcast once (C26). The returning holder has received none, so it resubmits the whole lane, and the duplicates use the burst pool.

**Fix.** In its turn, a holder loads the batches into a `TakeoverQueue`. Once it has caught up and stored a recent block, it resubmits the units that have neither executed nor expired, one batch per step.
The queue owns the batches, unlike the deferral of bug 1012. It is carried across a state sync, and counts against the intake capacity. A shutdown ends the wait for a recent block (bug 1013), and so do 30 s.

**Options.** Waiting only for the catch-up after a start (C18) fixed a stopped holder, but not a paused one (measured). By reading, the peers' heights are stale after a pause, so the block time is used.

**Not covered** (by reading). A holder still resubmits duplicates if it needs over 30 s to catch up after a pause, or syncs the state after its turn. Copies that are still in other lanes are bug 998.

**Test.** `testing/regressions/test_bug_1015_*`. The case `stopped` failed without the fix, and `paused` without the wait for a recent block. No test covers the shutdown, the state sync or the 30 s limit.
Its set-up now waits for at least the submitted count: under load the backlog had two more bulks, and the wait for equality never ended.

**Cost** (not measured). Each holder looks up every transaction that it takes. The takeover can wait for one more block, or for 30 s in a halt. A crash in that time can lose this holder's copy, like any unsealed intake.
