# Final compatibility check

A model-written check of 61662d13 and the fixes below. The four releases were built from their commits, with opt-level 1 for the project's crates.
Every figure is measured once, on a shared 32-core machine with a load average of 200 to 700, so the durations are not those of an idle network.

## The upgrade of c2c08686 under load

The earlier script stopped its load before the upgrade, and checked no order. `benchmarks/upgrade_under_load.py` replaces it. Its network has four validators and an observer, one remote signer,
one pruning node with an archive store, 1M accounts and one-second blocks. Each validator starts its guard, by default.

The members skip the changelog's first step. The old `bench`, four loops of the old `transfer` and one old `pay` run through the stop, the restart and the activation. Another old `pay` is killed earlier.
Afterwards each single order is resent with both releases, and each file is rerun with both. What the statements lack is then paid as the changelog says.
The check reads the verified receipts of all blocks, in which sender, recipient and amount identify an order.

| | SIGTERM, 15,000/s | SIGKILL, 5,000/s |
|---|---|---|
| Backlog once half of the validators had stopped | 29,297 | 114,652 |
| From the first stop until all vote, and until orders execute | 8.0 s, 16.3 s | 8.5 s, 17.3 s |
| Old `bench`: settled, each at the height and index that it reported | 1,897,149 | 441,420 |
| Of those, settled after the stop | 9,165 | 11,122 |
| Old `bench`: no result, and no receipt | 352,851 | 144,140 |
| Single orders with exit status 0, which the resend repeated | 340 | 375 |
| With status 3, and 0 in the resend | 483 | 356 |
| With status 3 twice, absent from the statement, and replaced | 190 | 223 |
| Killed file: rows paid by the old release, and in a new batch | 53,248 and 346,752 | 69,632 and 130,368 |
| Running file: the same | 40,960 and 359,040 | 110,592 and 89,408 |
| New `bench`, all settled | 450,000 | 150,000 |
| **Settled transfers, and those that were paid twice or lost** | **3,148,163 and 0** | **992,375 and 0** |

Both audits passed in both runs, and no evidence was recorded. As a control, a run that paid one order again under a new reference failed the check.
Most orders of the second kind were created by the old command after the activation, so the resend was their first submission.

- **A journal's `unknown` rows include paid ones:** all 53,248 of the killed file. Only the statement decides them, and only after the activation, because the backlog executes before it. The changelog now says when to read it.
- **An order that is created between the stop and the activation keeps exit status 3,** even if the new command never signed it. The changelog had no step for it, and now has one. It also lists the operators' steps in order.
- A first run with files of 50,000 rows passed without testing them, because the old `pay` had already sent every row. The script now fails in that case.

Not run: 40M accounts, separate hosts, API tokens, a spare, the old Python SDK under load, and a backlog that still exists at the activation block.

## Stored data of each release

Tests in `testing/upgrade` start whole networks, and activate rule version 4. Those in bold are new, from fixtures that the releases' own programs wrote.

| Release | Data directories | Archive | Receipt | Payment journal | Client state | Resolved fork |
|---|---|---|---|---|---|---|
| 63c837c | `test_upgrade.py`; Rust `version-1` | Had none | `test_upgrade.py` | Rust `pay-version-1` | Had none | Had no procedure |
| d329190 | **`test_stored_data.py`**; Rust `release-d329190` and `signing-version-2` | Had none | **The same** | **The same** (version 2) | **The same** | No fixture |
| 04284e4 | **`test_stored_data.py`**; Rust `version-2` | **The same** | **The same** | **The same** (version 2) | **The same** | No fixture |
| c2c08686 | `test_upgrade_from_c2c08686.py`; Rust `version-3` | The same | The same | The same; Rust `pay-version-3` | The same | **`test_stored_data.py`** |

The earlier test of a resolved fork imitated the old release with today's programs, under rule version 4. The new one signs the manifest under rule version 3, with `fork.json` on three nodes and both branches in the store.
A variant without `fork.json`, which halts the chain by stopping a validator, passed once and is not in the repository. `verify` refuses the discarded receipt.
The same recording did not complete with d329190 or 04284e4: their own networks did not all vote again within 150 s of the procedure. That was not investigated.

All of `testing/upgrade` passes, as do the Rust fixture tests of the storage and state crates. The CLI's two tests of the journal fixtures were not run here. The new tests also pass on 2 cores, 5 of 5 times, and with the programs' clocks 20 and 500 days ahead.
Of the four extended tests that need a release, one failed: [bug 2000](../bugs/2000-outdated-executor-reported-as-failing.md), a status message, which is fixed.

## The size of the client code

Non-blank lines with comments, without test modules, at 8f1e4837. The commands are `pay`, `transfer`, `payment`, `cancel`, `receipt`, `hold`, `group`, `account`, `fund`, `message` and their shared `sending`.
Files are classified whole, so lines that new features added to older files count as payment path or as other code.

| | Payment path | Files of new features | Other: transport, headers, state and reads | Total |
|---|---|---|---|---|
| Rust client | 2,627 → 2,230 | 0 → 837 | 4,431 → 4,531 | 7,058 → 7,598 |
| Commands | 4,795 → 2,416 | 0 → 117 | | 4,795 → 2,533 |
| Python SDK | 2,275 → 2,124 | 0 → 545 | 4,032 → 4,521 | 6,307 → 7,190 |
| **Sum** | **9,697 → 6,770** | **0 → 1,499** | **8,463 → 9,052** | **18,160 → 17,321** |

The payment path is 30% smaller, and the total 5%. Nearly all of that is `pay`, which fell from 3,490 lines to 1,100. **Each library is larger than before.** The new gateway, with about 4,900 lines, is not counted.
The new features are ancestry proofs, restart manifests, members' tokens, banking, proxies, TLS roots and the upload window.

| Code for earlier releases | Decision |
|---|---|
| The shared lock of the state directory, in both libraries | Deleted. It only let clients up to 04284e4 write beside newer ones |
| Reading old journals and refusing their batches (250 lines), and looking up old signed bytes and group files | Kept: they read stored data, and prevent a second payment |
| `bench --unique` and `group sign --timeout`, without effect | Kept: scripts that follow the manual of c2c08686 use them |
| Fields that an earlier node omits | Kept: after a resolved fork, clients upgrade before the nodes |

With the lock went `test_forked_child_does_not_keep_the_state_lock`. Two tests asserted that the old lock fails a call, and now assert that it fails none.
The two system tests of bug 511 stop or fork a process while it has a file in `pending/`, instead of while it holds the lock. Nobody else has checked these changes.

## The goals of exactly-once payments

| Goal | State | Shown by |
|---|---|---|
| 40M accounts at 15,000/s, one verified receipt each through a 30-minute halt | Not repeated | 30,600,000 transfers at `15f1f13` ([figures](../earlier-figures.md#failures)). CI runs `long-halt` for 20 s |
| One honest node decides an order of any age | Holds, for orders after the upgrade and a node with that history | `test_bug_1202_*` in `exactly_once.rs`, `test_sdk_lying_nodes.py` and `test_signing_paths.py`, all in CI |
| A 1M-row file is killed, corrected and rerun, before and after its window | Holds | Both cases of the extended `test_million_row_file.py` passed here, with two lying nodes and a dead one |
| The 13 listed bugs are gone | Holds | 923, 1005, 1086, 1202 and 1204 have marked tests. 107, 111, 990, 1063, 1089, 1155 and 1171 ended with their mechanism ([replacements](changed-tests-version-4/payment-files.md)). 1203 is `test_correction_is_paid_once_and_any_machine_confirms_it` |
| A new tester finds no second debit | Not without exceptions | No order was debited twice. Testers found ways to pay a debt again under a new order, such as bugs 1340, 1512 and 1980, which are fixed. [Known issues](../../docs/known-issues.md) lists the open ones. An old batch without any trace is paid again under a false date |
| Four executors and the model agree | Holds | `test_differential.py`. A run here had no mismatch in 1,998 requests, 652 of them for version 4 |
| A seeded bug in each new rule halts finality | 20 of 21 shown here | `version-4-bugs` with seed 1. `ignored-window-limit` ended with status 3 before its trigger: it needs 1,024 blocks, and the overloaded chain had 388 |
| c2c08686 upgrades under load, and every release's data opens | Holds | The sections above |
| Safe payment in ten lines | Holds | The ten numbered rules of the [member guide](../../docs/integrating/member-guide.md#pay-once-by-reference). Payment files need their own section |
| The client code is smaller | Holds in total and for the payment path, but for neither library | The table above |
