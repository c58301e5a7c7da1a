# Bug 883: small bugs of the last reviews

Model testers and reviewers found them, on 04284e4 and in the fixes since.

## Fixed

| How it showed | Cause | Fix |
|---|---|---|
| `transfer --json` printed no JSON for a cancelled reference | That outcome was only an error | It also prints `cancel` and `view`. The receipt is nested, because a cancel's `status` is `settled`. The history checker compares it with the chain |
| `pay` printed the settled count of only the first ambiguous group | It stopped at the first | It prints each group's count, which includes the rows that another copy has paid |
| `pay` waited at its exit for a write to a stalled disk | Dropping the runtime waits for its blocking tasks | It abandons the write of the client state, like the other commands. A write of the journal or the result file must still return |
| `swap --program` accepted a program that could read the key or `data_dir` | Only the start and `node check` checked the paths | The node checks them before it runs the program |
| `hold post` of an unknown hold advised both for and against a new signing | It added the advice for a transfer | A post or void that its hold names has its own advice, because a hold is released once (W9) |
| The part of a URL's password before a comma was printed | The list was split first, and that part has no `@` | Every part is checked before an error can quote one |
| No alert for lost blocks or a slow uploader | No rule | `QledgerBlocksMissing` and `QledgerArchiveLagging`. A test for `qledger_missing_blocks > 0` was rejected, because it always holds at a joiner that keeps no whole history |
| `bench` excused a false `insufficient_funds` after a failed group (bug 711) | It added the failed legs to any next receipt | It adds them only to a leg of the same block |
| A pardon of double votes kept an earlier double proposal off the chain (P5) | Both kinds shared `pardoned_height` | From rule version 3 on, it moves only if a double proposal is recorded. A second offence of a recorded kind stays unrecorded: its proposer is already caught, evidence is not limited to scheduled slots, and so one key could start an epoch in every block |

**Tests.** `testing/system/clients/test_client_errors.py` and `testing/system/clients/test_command_output.py` and `testing/system/consensus/test_node_liveness.py` and `testing/system/limits/test_account_opening_budget.py` and `testing/system/monitoring/test_non_voting_status.py`, `crates/safety/registry/tests/rules.rs`, `deploy/alerts-test.yml`, and `test_bug_711_*` in `crates/tools/load/src/bench/balances.rs`.

**Cost.** None expected, and none measured.

## Fixed in the node and the client libraries

| How it showed | Cause | Fix |
|---|---|---|
| With `warm_cross_checks = false`, a cross-check that hung at its start halted the chain until its timeout | An importing executor was never a suspect | It is one after 4 s, and three times the node's longest import (C23). Counting failed rounds was rejected: every large import would start all other executors |
| A node exited if a downloaded state was damaged before it opened | The installation treated damage as fatal | It opens its ledger again, and fetches another state. The reported exit during a replay did not recur in 11 starts with overwritten, truncated or deleted checkpoint files, 3 of them without this fix |
| At a thread limit a start aborted, or named no cause | The runtime panics if a thread cannot start | The start first runs as many threads as the node needs, and names the limits |
| With a paused signer, a read was refused after 3 s, and blamed the replica thread | The wait for the signer had no result of its own | The signer's refusal is the barrier's result at 2 s |
| A gap that no peer has slowed the recovery from the store | The uploader slept after each failed step | The recovery continues during that delay |
| A start ran the program of an earlier swap that could read the key | It checked only the configured programs | It checks those of swaps too |
| A call took 2 to 3 timeouts | Each step had its own | They share one, and 2 s for a last lookup (K28). A batch of over 16 payments keeps one per step, because a command keeps no progress and might never finish its lookups. The commands that send one order share it too, until they read related receipts |
| A retry with a rotated key waited for the timeout while a node was down | A refusal ends a call only once every node gives one | After `wrong_key`, the client looks the payments up at once, also those of a bulk or group |
| A timeout discarded the membership transitions that a command had verified | Only a successful call stored the head | A survey that times out stores it too (K3). A node with former keys gains nothing: it could serve that header as its latest, which ends a survey within 3 s (K4). Nothing is stored before a trusted header is verified, so the transitions up to it must still arrive within one timeout |
| A statement above the entry count was empty | No check | An error in both libraries |
| The SDK's statement failed behind a rate limit | Each refusal restarted the page | A page ends with its last proved block |
| The SDK reported a shorter chain's nodes as unavailable | Only a failed certificate prompted the comparison of chain ids | So does `height_not_reached` |
| `transfer --json` printed nothing for a mismatch or an expiry | Both were only errors | It prints `mismatch` or `expired`. The latter has no test |

**Tests.** `pytest -k bug_883_`, and `test_bug_883_*` in `crates/storage/archive`.

**Cost.** The recovery in its test takes 2.9 s instead of 13 s (measured). A start needs about 32 threads beyond its pools. A small call whose steps together exceed the timeout now fails.

## Fixed in the status, the alerts and the operators' commands

| How it showed | Cause | Fix |
|---|---|---|
| One unsigned `Diagnosis` gave an observer the cause `dispute` | Any one counted | Their senders must hold a third of the stake |
| One false prevote did so at a validator, and the report advised a swap | Any two results counted | They are the cause only if a quorum needs the differing voters. Otherwise the steps omit those |
| A halt for missing batches showed as `missing_votes`, with `is_voting` true | The status lacked that fact | After two rounds without a block's batches, the node has a `problem`. If a quorum could vote, the cause is `missing_batches` |
| `is_voting` alternated while an executor failed at every block | It was true between the restarts | It is false from the second failure until a result. In a halt, neither case fails `/health/ready` |
| A standby said that its signer does not answer | Only the log had the signer's refusal | The status and `/health/ready` name the standby |
| A node without a usable checkpoint had no `problem` | Only a replica's status gave one | The search for a checkpoint is one |
| `swap` said "Q2 holds" for a validator that is behind | It counted every swapped validator, and ignored that a recorded swap raises the threshold | See [bug 703](703-swap-lowers-halt-margin.md) |
| A program that hung at `hello` passed `swap --dry-run` for 28 s | It was usable until its check failed, and the checks ran in sequence | They run concurrently, also for an importing cross-check. A program is unusable after 0.5 s without an answer, so the gap is under 1 s after the replica's start |
| `node rejoin` exited with 1 just after a start | It asked for the status once | It waits two minutes for the status, and 5 s for the socket |
| No alert covered free inodes, or a stalled first backfill, which was not logged | No metrics | `QledgerInodesAlmostExhausted`, `QledgerBackfillStalled`, and a log line with the height |
| A full disk during a checkpoint gave no advice, and a cross-device rename advised freeing space | One text for each kind of error | The advice follows the system's error |

[Bug 889](889-joiner-with-slow-clock-counts-as-ready.md) has two cases of wrong clocks.

**Tests.** `testing/system/monitoring/test_non_voting_status.py`, `deploy/alerts-test.yml`, and `test_bug_883_*` in `crates/node/api`, `crates/protocol/replica` and `crates/storage/storage`.

**Cost.** None measured. An importing cross-check's program starts once more. Earlier commands cannot parse the new cause.

## Not defects

| Report | Finding |
|---|---|
| HTTP/2 connections hold 4 MiB of unread bodies each | Every handler first reads its body, against `max_request_bytes`, or drops it. 100 connections sent 266 MiB at once to each of 7 targets, with and without a token. Anonymous memory grew by at most 6 MiB, and by 27 MiB for submissions with a budget of 8 MiB (measured, one run) |
| A node without space for an import stays up without voting | It names the file and the cause, serves its peers, and votes once there is space, which is tested. Stopping would help nobody |
| `audit` of a data directory starts at height 1 whatever `--from-height` is | Only an archive has checkpoints for it. The guide and the command say so, which is tested |
| A stalled block fetch is logged only at the debug level | A node that catches up warns about each validator that does not send a claimed block. Only backfill lacked a line |
| A rotation to an empty directory abstains while another validator is down | The key may have signed from a lost directory since it took effect, and nothing distinguishes the two cases. The operator guide says how to avoid it |
| A stopped client of 04284e4 that holds the lock fails newer clients | It writes without comparing, so it could replace a head that they stored meanwhile by a lower one. They refuse instead (K2) |

## Open

`testing/system/limits/test_account_opening_budget.py` is the expected-failure test. "Run" means that a tester saw it, often once. "Read" means from the code or specification.
"Earlier" means that it was reported on 04284e4, has no known fix, and was not run again.

| Nodes | Evidence |
|---|---|
| `account_openings_per_hour` gives each node's burst to simultaneous openings. A node must admit openings in a halt or partition, where it cannot learn of the others', and every admitted transaction is executed. So an exact limit needs a new execution rule in all four executors | Run |

The files of bugs [857](857-rotation-drops-backlog-of-returning-successors.md),
[860](860-rolling-upgrade-halts-chain.md) and [861](861-standby-loses-reported-swap.md) have their remaining limits.
The former owner's restart in 857 has only a protocol test.
