# Bug 705: a faulty executor is not contained

Found by reviews and by a model tester, by reading. **The memory limit is open.**

| How it showed | Cause | Fix |
|---|---|---|
| An executor forged the node's log lines, and could fill its disk | Standard error was copied as it was | Each line has a prefix, and an executor gets 64 KiB a minute |
| An executor's processes outlived a killed node | The parent-death signal reaches only the leader, which can clear it | The node holds both ends of a pipe with `O_ASYNC`, whose owner is the process group and whose signal is `SIGKILL`. That needs no further process |
| An executor could leave zombies (by reading) | `clone` allowed `CLONE_PARENT` | The filter refuses that flag, and `clone3`, from which C libraries fall back |
| A correct executor with one thread per core was killed in a container (by reading) | The limit counted the CPU quota, which the sandbox hides | It counts the affinity mask |

**Test.** `testing/regressions/test_bug_705_*`. Those of the first two rows fail on 04284e4. The last two rows have no test.

**Cost.** Two descriptors for each executor. A program that needs `clone3` itself no longer starts threads.

**Memory.** A limit must follow the size of both windows, or it kills a correct executor after a backlog and halts the chain. `RLIMIT_AS` counts reserved memory, and a cgroup needs privileges.
