# Bug 508: One member's reads exclude the others

Found by an independent model tester.

**How it showed.** Beside 6,000 open reads of one member, about half of another's requests timed out in the workers' queue.

**Cause.** Each pool of workers had one queue in arrival order.

**Fix.** A member has at most four positions in a pool's queue. Its further work waits behind its own. For streams, see bug 869.

**Test.** `test_bug_508_member_waits_behind_few_jobs_of_another` runs in CI. The extended test in `testing/system/limits/test_worker_queue_fairness.py` fails on 04284e4.

**Cost.** One more lock and semaphore for each job; not measured separately.
