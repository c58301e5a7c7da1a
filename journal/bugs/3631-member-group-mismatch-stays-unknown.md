# Bug 3631 (open): with a member's token, a group whose reference another group has used stays unknown

A model tester found it. It is a remainder of [bug 3321](3321-member-group-outcome-stays-unknown.md).

**How it shows** (measured). A group with a leg between two other members has settled. The member submits a corrected one with the same reference and time, and gets exit status 3, where an operator gets 5. The SDK behaves alike.

**Cause** (by reading). The foreign leg's receipt is of another body, which the token may not read. That refusal also discards the own leg's body.

**Possible fix,** not tried. Both clients skip a forbidden body, and decide from the own leg.

**Test.** `test_group_between_other_members.py`, an extended expected failure.
