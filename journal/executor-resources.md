# What an executor can take from its node

Model-written. The sandbox kept an executor from keys and sockets, but not from memory and CPU. The kernel's out-of-memory killer chose the largest
process, which can be the node, and only an executor's first process was killed when it hung. A faulty cross-check could so stop validators of another implementation.

| Option | Verdict |
|---|---|
| `RLIMIT_AS`, `RLIMIT_DATA` | They count reserved memory and apply to each process. A fixed value would also have to fit 400M accounts |
| `RLIMIT_NPROC` | It counts all of the user's threads, and exempts root |
| A lower priority, or one core less | It slows honest executors, and enough threads outweigh any priority |
| A control group per executor | The only exact bound on the CPU share. It needs a delegated subtree, which containers and shells do not give. Added later, with a session per executor, for [bug 1095](bugs/1095-cross-check-takes-cpu-of-primary.md) |
| **The highest OOM score, one process group, and a sampled thread limit** | Chosen. None of them changes how an honest executor is scheduled |

The sample is not exact: a malicious executor can pause before each one. A busy executor within the limit cannot be told from one that has work.
