# Review of the existing tests that `overload` and `resources` changed

A model that did not write the changes read both diffs against `main`. It ran none of these tests.

| Branch | Test or fixture | Change | As strict? |
|---|---|---|---|
| overload | API `fair_share/tests.rs` (model), `network_tests.rs` (model, `lost_requests_limit_their_flow_only_until_they_are_forgotten`) | `drain: Default::default()` | Yes: no assertion, load or limit changed. But that value means no queue and a full pool, so these models no longer run the path that a loaded validator takes. Only `queue_tests.rs` does |
| both | API `tests/api/fixture.rs` | `queue_age_ms: None`, `spare_error: None` | Yes |
| resources | `reports_each_kind_of_contradiction` | Also checks whether the event has a value | Stricter |
| resources | Network `tests/mod.rs`, `tests/protocol.rs` | A priority argument | Yes |
| resources | `test_spare_that_could_not_vote_is_not_ready`, `test_validator_whose_block_guard_fails_is_not_ready` | No longer expected failures. They first wait up to `SETUP_TIMEOUT_S` for a problem that names the cause | Stricter on the cause, **weaker on time**: readiness had to be false 20 (or 10) blocks after the start, and may now stay true for 300 s. The final 10 s check is unchanged. The guard's delay of 2 s needs a wait at 200 ms blocks, so one is justified, but nothing bounds it tightly |
| resources | Simulator `executor.rs` | Contradictions carry the value | Yes: the same executors are contradicted, and `pending` is still cleared for the others |
| resources | `joiner-recovery-not-relayed.patch`, `faulty-node.patch` | New context lines | Yes: the seeded defects are the same |

The other test changes only add tests (`submission.rs`, `limits.rs`, `cut.rs`, `forwarding.rs`, `disputes.rs`).
