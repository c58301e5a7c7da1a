# Bug 878: The fork procedure jails a correct validator, by a stored proposal of the abandoned branch

A model tester found it on d5fc9e3. The fixes of bugs 415 and 418 caused it together.

**How it showed.** Validator 3 is on the longer branch, and has a pending proposal when the branches meet. The runbook keeps the shorter branch, and empties its directory. When it proposed that slot again, it was convicted (5 of 14 runs).

**Cause.** `keep_future_proposal` stores a proposal at any distance before the fork is detected, and `restore_proposals` ignored `resolved_fork_height`.

**Fix.** A start drops all stored proposals up to `resolved_fork_height` + 2.

**Options.** Dropping only the future proposals would miss branches of equal length, where the proposal is stored as a current one.

**Test.** `test_bug_878_proposal_of_an_abandoned_branch_is_no_evidence`, whose cases with a lower `resolved_fork_height` show the conviction, and the extended `test_bug_878_fork_procedure_convicts_no_correct_validator`.

**Cost.** After a resolved fork, a double proposal up to that height can go unrecorded if its holders restart.
