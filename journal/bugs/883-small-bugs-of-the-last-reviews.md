# Bug 883: small bugs of the last reviews

Model testers and reviewers found them, on 04284e4 and in the fixes since.

## Fixed

| How it showed | Cause | Fix |
|---|---|---|
| `transfer --json` printed no JSON for a cancelled reference | That outcome was only an error | It also prints `cancel` and `view`. The receipt is nested, because a cancel's `status` is `settled`. The history checker compares it with the chain |
| `swap --program` accepted a program that could read the key or `data_dir` | Only the start and `node check` checked the paths | The node checks them before it runs the program |
| `hold post` of an unknown hold advised both for and against a new signing | It added the advice for a transfer | A post or void that its hold names has its own advice, because a hold is released once (W9) |
| The part of a URL's password before a comma was printed | The list was split first, and that part has no `@` | Every part is checked before an error can quote one |
| No alert for lost blocks or a slow uploader | No rule | `QledgerBlocksMissing` and `QledgerArchiveLagging`. A test for `qledger_missing_blocks > 0` was rejected, because it always holds at a joiner that keeps no whole history |
| `bench` excused a false `insufficient_funds` after a failed group (bug 711) | It added the failed legs to any next receipt | It adds them only to a leg of the same block |

**Tests.** `testing/regressions/test_bug_883_*.py`, `deploy/alerts-test.yml`, and `test_bug_711_*` in `crates/load/src/bench/balances.rs`.

**Cost.** None expected, and none measured.

## Open

These have no expected-failure test. "Run" means that a tester saw it, often once. "Read" means from the code or specification.
"Earlier" means that it was reported on 04284e4, has no known fix, and was not run again.

| Nodes | Evidence |
|---|---|
| When a needed validator's clock becomes 8 to 9 s off, the first block takes 63 to 75 s. Later ones take about the offset | Run |
| A validator whose clock is 1.7 s behind stays ready. While it was needed, 6 blocks came in 12 s instead of 40 | Run |
| Each HTTP/2 connection can hold 4 MiB of unread request bodies. No budget counts them, nor does the API's calculated bound of 5.2 GiB | Read |
| With `warm_cross_checks = false`, a 7% implementation that hangs in its import halts the chain until the import's timeout: 43 s at 2M accounts, against 4 s by default | Run |
| A jailed validator's second offence of one kind is never recorded, nor one at or below a pardon. That falls short of P5 | Read |
| With `archive = true` and a gap that no peer has, the uploader sleeps 5 s after each 250 ms of recovery from the store, which then has about 5% of its rate | Run |
| With its remote signer paused, a node refuses a read after 3 s instead of 2 s, and blames the replica thread | Run |
| `account_openings_per_hour` gives each node's burst to simultaneous openings | Read |
| A node without space for an import stays up without voting. Damage during a rebuild makes it exit. A start panics at a low `RLIMIT_NPROC` | Earlier |
| A rotation to an empty directory abstains while another validator is down | Earlier |
| A start does not repeat the check of private paths for the program of an earlier swap | Read |

| Clients | Evidence |
|---|---|
| The timeout applies to each of the survey, the lookup and the submission, so a node that fails late can make a call take 2 to 3 timeouts | Read |
| A stopped client of 04284e4 that holds the state's lock makes newer clients fail at their timeout | Read |
| `pay` prints the settled count of only the first ambiguous group, and the recovery needs each. The statement has them | Read |
| `pay` waits at its exit for a write to a stalled disk | Read |
| `transfer --json` prints no JSON for a reference that was used with other fields, or for an expired transaction | Read |
| If its stored head is above another chain's height, the SDK reports that chain's nodes by `UnavailableError` at the timeout, instead of `WrongChainError`. Its `iterate_statement` is empty above the entry count, and fails behind nginx's `limit_req` | Earlier |
| A retry with a rotated key waits while a node is down. A timeout discards the transitions that a client has verified | Earlier |

| Operators | Evidence |
|---|---|
| `audit` of a data directory starts at height 1 whatever `--from-height` is, because only an archive has checkpoints for it. The command and its help now say so, which is tested | Run |
| One unsigned `Diagnosis` gives an observer the halt cause `dispute`, and one false prevote does so at a validator. Missing batches show as `missing_votes` or `dispute` | Read |
| A standby reports that its signer does not answer, although the signer has refused it as busy | Run |
| A node without a usable checkpoint shows `syncing` and no `problem`. `is_voting` stays true while executors fail for a missing batch | Earlier |
| `swap` says "Q2 holds" for a validator that is behind | Earlier |
| A program that hangs at `hello` passes `swap --dry-run` through the API until its check times out, 28 s after the start | Run |
| `node rejoin` just after a start exits with 1 instead of waiting | Run |
| No alert covers free inodes, or blocks that a node has lacked since it was first live. A stalled block fetch is logged only at the debug level | Read |
| A full disk during a checkpoint gives no advice, and "Invalid cross-device link" advises freeing space | Earlier |

The files of bugs [857](857-rotation-drops-backlog-of-returning-successors.md), [858](858-abandon-block-refuses-signer-ahead.md),
[860](860-rolling-upgrade-halts-chain.md) and [861](861-standby-loses-reported-swap.md) have their remaining limits.
The former owner's restart in 857 has only a protocol test, and 861 has no test of the API with a stopped signer.
