# Bug 811: `QledgerDamagedStorage` does not fire for a damaged signing record, or for damage that a start finds after an outage of over an hour

**Open.** A model tester found it on 04284e4.

**How it showed.** One node starts with a flipped bit in `format`, while Prometheus has no sample of it in the last hour. Another starts with both copies in `signing` damaged. Both log the damage, and neither raises the alert (3 of 3 runs).

**Cause.** In the first case the counter is already 1 in its first sample, so `increase(...[1h])` is 0. In the second, crates/storage/src/signer_file.rs and record_file.rs do not call `report_damage`.

**Elsewhere** (not run). `QledgerEquivocation`, `QledgerDuplicateValidator`, `QledgerConflictingHistory` and `QledgerExecutorFailed` also miss an event before the first scrape.

**Suggested fix.** Add `or (X > 0 unless X offset 1h)` to those rules, or export the time of the last event. Count damage to record files.

**Test.** `testing/regressions/test_bug_811_damage_at_start_raises_no_alert.py`, an expected failure.
