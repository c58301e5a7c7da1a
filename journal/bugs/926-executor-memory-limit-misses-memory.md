# Bug 926: the executor's memory limit misses a memfd, and a process whose main thread has exited

**Update.** The sandbox now refuses shared anonymous mappings. Kernel buffers need a control group, and count since the fix of [bug 1095](1095-cross-check-takes-cpu-of-primary.md).

A model tester found this gap in the fix of bug 705. A faulty executor held 5 GiB in either way, and was not killed.

**Cause.** Unmapped memfd pages are in no process's resident set. `/proc/PID/status` has no memory fields once the main thread has exited.

**Fix.** The sandbox refuses `memfd_create`, and the monitor reads the first thread that has the fields.
`RLIMIT_FSIZE` was not tried: it would send a signal, while `ENOSYS` lets a runtime fall back.

**Test.** `test_bug_926_*` in `crates/node/execution/tests/executors/resources.rs`.

**Cost.** A custom executor cannot use a memfd. Each sample lists one more directory per process (counted).

**Limits.** Kernel buffers (by reading), and pages of a shared anonymous mapping that were removed from the page tables, are not counted either. That needs a memory cgroup.
The expected-failure `testing/system/executors/test_executor_containment.py` holds 5 GiB in such a mapping.
