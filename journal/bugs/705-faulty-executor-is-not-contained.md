# Bug 705: a faulty executor is not contained

Found by reviews and by a model tester, by reading.

| How it showed | Cause | Fix |
|---|---|---|
| An executor forged the node's log lines, and could fill its disk | Standard error was copied as it was | Each line has a prefix, and an executor gets 64 KiB a minute |
| An executor's processes outlived a killed node | The parent-death signal reaches only the leader, which can clear it | The node holds both ends of a pipe with `O_ASYNC`, whose owner is the process group and whose signal is `SIGKILL`. That needs no further process |
| An executor could take all memory | It had no limit | The monitor kills a group above a limit that follows the state |
| An executor could leave zombies (by reading) | `clone` allowed `CLONE_PARENT` | The filter refuses that flag, and `clone3`, from which C libraries fall back |
| A correct executor with one thread per core was killed in a container (by reading) | The limit counted the CPU quota, which the sandbox hides | It counts the affinity mask |

**Test.** `testing/system/executors/test_executor_containment.py`. Those of the first three rows fail on 04284e4. `test_bug_705_*` in `crates/node/execution` cover the limit's size and shared pages. The last two rows have no test.

**Cost.** Two descriptors for each executor. A program that needs `clone3` itself no longer starts threads.

**Memory.** A limit must follow the size of both windows, or it kills a correct executor after a backlog and halts the chain. `RLIMIT_AS` counts reserved memory, and a cgroup needs privileges.
So the node samples the group's anonymous, shared and swapped memory. The limit is over twice the specified peak, and never falls, because an executor need not return memory.
A sum of resident sizes counts a fork's pages twice, so an excess is confirmed with proportional sizes. `audit` and `dispute` set no limit.
An executor can exceed the limit for 2 s, and the kernel kills it first if memory runs out before that. The limit was not run with 40M accounts.
