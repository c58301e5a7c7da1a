# Checks after the last fixes

All figures are measured. Model testers who wrote none of the product wrote the history and upgrade checks, which are not in this repository.
The checks on b331af0d shared one 32-core machine, at load averages of 260 to 520, so their times say nothing. The only later change of the product is in `audit` and `verify`.

## Recorded histories (b331af0d)

Thirteen schedules ran once each, at 1,000 transfers/s: kills, pauses, partitions, empty, old and rolled-back disks, a wrong majority, collusion, a split proposal,
key rotations, rejoins, signer failovers, an archive, and two upgrades from 04284e4. Each node had its own ext4 on a loop device, so a power loss dropped its unsynced writes.
An independent executor replayed each chain. One schedule, the project's `split-equivocation`, has no recorded history.

No schedule lost a confirmed transfer, forked, paid twice or gave a wrong answer. One missed the limit of 10 s for the first confirmation after a total power loss, with 10.01 s.
Not checked: `pay` files, the libraries' outcomes, lying API nodes, limits, alerts, audits and forks.
The checker was adapted to rule version 3. One expectation became wider: it accepts the true first result for a body whose `unused_through` has left the payment window. That follows the code, and no second tester reviewed it.

## Upgrades under load (b331af0d)

The networks, data directories, archives, receipts and payment journals of 63c837c, d329190 and 04284e4 were upgraded, also in sequence. 306 of 314 checks passed, and all 314 on d050194c.
The other eight are one behaviour: `pay` reports the rejected row of a journal of 63c837c as `unknown`, and exits with 3. That is the cost of [bug 1061](../bugs/1061-stale-version-1-journal-reports-paid-row-rejected.md), and is in the changelog.

## The three failures at 40M accounts and 15,000 transfers/s

`majority-divergence` with a halt of 60 s, `lying-sync` and `split-equivocation` each passed once on b331af0d, with one result for each transfer. On 8 shared cores, their load skipped 3 to 6% of its schedule.
On an idle 32-core machine, the first two ran alternately with `--validators 4 --seconds 15`, and all runs passed:

| ms | 04284e4 | fa828f25 |
|---|---|---|
| From the swap to finality | 125, 142, 72 | 165, 159, 119 |
| From then until the backlog has settled | 1,068, 1,052, 1,075 | 1,055, 1,078, 1,084 |
| From an empty disk to the first vote | 4,971, 3,988, 4,963 | 5,955, 4,976, 5,954 |

[simulation.md](../simulation.md) has the sweep of 200,799 seeds. Both tests of bug 701 passed on d050194c.
