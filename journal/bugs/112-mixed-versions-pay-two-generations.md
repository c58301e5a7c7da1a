# Bug 112: mixed releases pay two generations of a row

A model tester found it on 04284e4. A node hid a rejection from the current release, which paid generation 0 again. d329190 then paid generation 1.

**Cause.** With only a statement's evidence, `pay` signed with its own marker as the bound. That was safe only if every other copy settled a fence, and d329190 does not.

**Fix.** That bound is deleted. A generation is signed only if the window or every listed node excludes its rejection (K17), which needs nothing from other copies. The fence stays, because copies that run 04284e4 still use the bound. [Bug 111](111-mixed-versions-pay-row-and-correction.md) has the options for stopping d329190 itself.

**Test.** `test_bug_112_rejected_generation_is_not_signed_while_it_may_be_hidden` in `crates/cli/tests/operations/pay_copies.rs` asserts that nothing is submitted, and fails with the program of 04284e4. `testing/regressions/test_bug_112_*` runs the program of d329190.

**Cost.** That of bug 110.
