# Bug 1095: a faulty cross-check takes CPU time from its node and the primary

**Fixed,** except in a container without a writable control group, which is in the fault model. The whole bug was listed in the fault model for a while, wrongly: an unprivileged node can create control groups if its service unit has `Delegate=yes`.

A model tester inferred it in a [check of the fault model](../reviews/fault-model-arguments.md), and a model-written test showed it.

**How it shows** (measured, 1 run). On one core, six busy processes of a cross-check got 4.22 s of CPU time, and one of the primary 0.70 s. The effect on finality was not measured.

**Cause.** The sandbox limits an executor's runnable threads, but each has the weight of any other thread.

**Fix.** Each executor is one scheduling group, with the same weight as the node and every other executor, so a promotion changes nothing.

- Where the node is alone in a writable control group, it moves into the child `node`, and starts each executor in another child. The memory limit then includes that group's kernel memory. The unit has `Delegate=cpu memory` instead of `ProtectControlGroups=yes`.
- Each executor leads its own session. That needs no privilege, and covers a shell and the devnet, where the kernel groups by session (autogroup).

**Not chosen** (by reading). A lower priority slows honest cross-checks, which finality can need (Q3), and an unprivileged node cannot undo it at a promotion. Pausing an executor with `SIGSTOP` needs frequent samples, and its own timer can send `SIGCONT`.

**Test.** `testing/system/governance/test_executor_cpu_share.py` covers the sessions. CI has no delegated control group, so a unit test covers only the decision to use one.

**Checked by hand** (measured, 1 run), with `deploy/qledger.service` under systemd 252, as an unprivileged user, in User-Mode Linux 6.1 with one core. That kernel lacks Landlock, so the sandbox was off.
Six busy processes of a cross-check got 2.72 s, and one of the primary 2.78 s. A cross-check that filled socket buffers was killed at 4,575 MiB, and its group was removed. A reload, a restart and the restart after a crash worked.
The effect on throughput was not measured.
