# Tests changed since e67154ce

A model tester who wrote none of these changes read `git diff -M e67154ce 06cea065`, and ran no test. It read each hunk that removes a line in a test, scenario, checker, harness or defect patch,
and each removed assertion in an inline `mod tests`. A script hid renames, imports, comments, paths of documents and `bug` marks. Additions and regenerated vectors were not judged.

## Weaker

| Test | Change | No longer caught |
|---|---|---|
| `check_defects.py --scenarios`; `q1-alone`, `q2-dropped` and `q3-dropped.patch` (2dfe50c7) | The option and its five `Scenario` checks are deleted, because the guard now stops these defects. CI never ran them | A `majority-collusion` or `majority-double-sign` scenario that passes although the quorum rule is broken. `faulty-node` seeds the same defects, but under an outage, with no wrong result or double signing |
| `fair_share/tests.rs`, a light member beside a heavy one (113a249e) | The heavy member's minimum rate fell from 50,000 to 30,000/s, in the commit that costs it a third of its rate | A loss of up to 40% of that rate. The light member's limit is unchanged |
| `test_lost_journal_returns_the_first_rejection` | It restores the journal instead of losing it. The lost journal moved to `test_lost_or_restored_journal_…` (bug 1601) | After a lost journal: a rejected payment that is resent with a new `created_at`, or before its order has expired |
| The SDK's `mock_network.py` | Its receipts follow V64 instead of V22 | An SDK that accepts a lying node's proofs under rule versions 2 and 3, which released chains run. Since restored: the tests of altered receipts, proofs, statements and streams run with both schemes |
| `test_gateway_day.py`, replaced by `gateway-day` | Stricter overall: 5 times the orders, two currencies, amounts, and a short run in CI | The payee's own reason code `AM04` (its receipt is compared), the payer's status `ACSC` (any final status without a reason counts as settled), and a run in which only the halt causes a resend |
| The chaos checker (bug 1891) | It repeats a read that answers `height_not_reached` for up to 120 s | A node that lacks a block's transactions for under 120 s per read. That answer is documented as temporary, and each answer is still compared |
| `cut-batches-unlimited.patch` | The defect also removes the new `timely_limit` | The patch no longer shows that `test_bug_402` detects the former defect alone |
| `parse_document` in `gateway_messages.py` | A missing schema skips the validation instead of failing | An incomplete `QLEDGER_ISO20022_SCHEMAS`, except for the three schemas that CI now requires. CI validated none before |

Later, `gateway-day` got its `AM04` and `ACSC` assertions back, and `test_lost_or_restored_journal_returns_the_first_rejection[lost]` is the former test.

## As strict

| Tests | Change |
|---|---|
| Eight files with a tokens file | `operator` keeps the former access. So overload, fairness and TLS are not tested with a member's scope |
| `faulty_executor.py`, `executor_proxy.py` | The faulty executor attests its wrong result, so the quorum rule is still what stops it |
| `cluster_restart.py` and three restarts after a fork | `--omit` is explicit and comes with `--source`. `--timeout=0` keeps the former return at the adoption |
| `gateway_process.py` | PostgreSQL runs with `fsync=off`. These tests only kill processes |
| `test_gateway_payments.py` | The exact entry numbers skip the journal marker |
| `verification/tests.rs`, `api/fairness.rs` | Exact values follow the new constants |
| `test_alerts.py`, `test_scenarios.py` | The signal goes to executors and not to guards. Only the new `faulty-node` is left out of CI |
| `majority-collusion` (bug 1890) | Only the colluders omit their block guard, which restores their votes. The assertions are unchanged |
| `exactly_once.rs`, `references.rs` | A command is repeated with a longer timeout only after `nothing was sent`. Its exit status and text are still required |
| The sync tests' chain, the upgrade test's executor proxy | Block times advance, and the proxy reads the whole frame |
| `dispatcher/backlog.rs` | Its unit test is deleted with the mechanism |
| `bench/check.rs`, `faulty_nodes`, `signer_process.rs`, the simulator, the history checker, the model, fixtures, and the other four patches | New signatures, V64 or new context lines. Every defect patch applies |

## Stricter

- `signatures.rs`, `units.rs` and the `signatures` fuzz target check the second verifier, and `api_formats` the new formats.
- The executors' tests check attestations, and `executors/partial.rs` builds a witness during the merge.
- The multiproof, receipt tree and SDK proof tests cover each scheme and concealed sides.
- A sole member must get no refusal at all. The Java client runs in CI. Statements check their currency and have no page limit.
- The tests of bugs 2040 and 2042 are stricter with their fixes: the status request must get PDNG, and the replacement must stay pending and then settle.
