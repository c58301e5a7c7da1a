# Bug 1030: after the fork procedure, validators extend a prefix of the kept branch

**Open without `trusted_header`.** A model tester found it on f8976d08. 04284e4 has it too.

**How it shows.** The only validator with the kept branch had joined after the genesis, and crashed while the emptied validators synced. They signed a third history, and lost a confirmed payment.
The same happens if only an observer has the kept branch, and a validator that was down since before the fork supplies a prefix.

**Cause.** F8 applies only at height 0. The prefix's membership lacks the holder, so all of its validators answer, and the recovery needs no permit.

**Mitigation.** The runbook now always sets `trusted_header` to the kept head. No replica runs below that header. The code is unchanged.

**Options** (by reasoning; none was implemented).
- Require an answer from a complete signing record up to `resolved_fork_height`. Holders that signed both branches can have incomplete records, which would cause a new halt. A validator with a prefix can have a complete one.
- Wait for the height of the holder's verified transitions (F7). A restart loses it, and a validator that synced from another emptied one never has it.
- Refuse to start with `resolved_fork_height` and no `trusted_header`. That breaks the released procedure, and an earlier header would satisfy it.

**Tests.** `test_bug_1030_*` in `testing/regressions`. A copied prefix replaces the timed crash. The case without `trusted_header` is an expected failure.

**Cost** (not measured). With the header, the chain halts until a holder of the kept head runs.
