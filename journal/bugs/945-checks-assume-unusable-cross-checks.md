# Bug 945: the margin and the checks of changes and swaps count unusable cross-checks

A model tester found it on 63476180. The 62% validator had no working cross-check program. `remove 1` was accepted, and halted the chain.
So did the stop of a validator after `quorum analyze --without` had shown a margin.

**Cause.** Each prediction assumed that a validator attests every implementation, although it announces its unusable programs. The margin ignored Q3.

**Fix.** `Voter::exclude_cross_checks` leaves the candidates of C23 that are usable. The admission of a change, the proposer's check of a pending one, `swap` and the margin use it,
and the margin includes Q3. A refused change names the validators without a cross-check. The halt report still assumes usable programs, because it reads missing cross-checks from the votes.

**Test.** `testing/system/governance/test_margin_with_unusable_cross_checks.py`: margin, change and swap. The proposer's check has no test with unusable programs.

**Cost** (counted). Two more quorum evaluations per margin, and one plan of cross-checks per evaluation for each validator with an unusable program.
