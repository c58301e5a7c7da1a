# Bug 878: The fork procedure jails a correct validator, by a stored proposal of the abandoned branch

**Open.** A model tester found it on d5fc9e3. The fixes of bugs 415 and 418 cause it together.

**How it showed.** Validator 3 is on the longer branch, and has a pending proposal when the branches meet. The runbook keeps the shorter branch, and empties its directory. When it proposes that slot again, it is convicted (5 of 14 runs). With `proposals` deleted on the other nodes, it is not (0 of 8).

**Cause.** `keep_future_proposal` stores a proposal at any distance before the fork is detected, and `restore_proposals` (crates/replica/src/evidence/proposal_history.rs) ignores `resolved_fork_height`.

**Suggested fix.** At a start, drop the stored future proposals up to `resolved_fork_height` + 2.

**Test.** `testing/regressions/test_bug_878_fork_procedure_jails_correct_validator.py`, an extended expected failure.
