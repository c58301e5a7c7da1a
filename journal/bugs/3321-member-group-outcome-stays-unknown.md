# Bug 3321 (open): with a member's token, a decided group of two members reads as unknown

A model tester found it. It breaks P1: a resend must lead to a result.

**How it shows** (measured, without a fault; an operator's token works).

1. A group has settled, and the other member rotates its key. Every later `group submit` exits with 3. `qledger payment` with the member's own sender still works.
2. The member cancels its own leg. `group submit` exits with 3 instead of 1, although every node answers. By reading, that lasts until the other leg expires.
3. `group submit --receipt` of an expired group saves no proof if the first leg is the other member's. This was seen once, and has no test.

**Causes.**

1. `Owner::select_foreign_units` (`crates/node/api/src/access.rs`) forbids the whole group if a foreign leg lacks its sender's current key (PR3), and `submit_transactions` does not fall back to a lookup of the member's own legs.
2. `resolve_open_legs` (`crates/client/client/src/group.rs`, and the SDK's `resolver.py`) looks up the foreign legs, which the node refuses.
3. `report_outcomes` requests the proof of the first leg.

**Possible fix,** not tried. Read the group's outcome and proof through the member's own legs.

**Tests.** Two expected failures in `testing/system/payments/test_groups_with_member_token.py`.
