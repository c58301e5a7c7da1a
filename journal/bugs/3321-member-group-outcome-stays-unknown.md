# Bug 3321: with a member's token, a decided group of two members reads as unknown

A model tester found it. It breaks P1: a resend must lead to a result.

**How it showed** (measured, without a fault; an operator's token works).

1. A group has settled, and the other member rotates its key. Every later `group submit` exits with 3. `qledger payment` with the member's own sender still works.
2. The member cancels its own leg. `group submit` exits with 3 instead of 1, although every node answers. By reading, that lasts until the other leg expires.
3. `group submit --receipt` of an expired group saves no proof if the first leg is the other member's.

**Causes.**

1. `Owner::select_foreign_units` (`crates/node/api/src/access.rs`) forbids the whole group if a foreign leg lacks its sender's current key (PR3), and `submit_transactions` does not fall back to a lookup of the member's own legs.
2. `resolve_open_legs` (`crates/client/client/src/group.rs`, and the SDK's `resolver.py`) looks up the foreign legs, which the node refuses.
3. `report_outcomes` requests the proof of the first leg.

**Fixes.**

1. In a forbidden unit, the member's own orders keep their results, which it can look up anyway. Both clients then read the group around that receipt. An open own order still gets `forbidden`, because its refusal can depend on a foreign one.
2. If a node forbids the lookup of a leg, both clients send it the signed group, from the cancel's height on. Only an open leg gets `reference_used`, so that counts as pending. A foreign leg whose reference is paid gives status 5, as for an operator.
3. The command saves the proof of the first leg that the token may look up.

**Cost.** One more request per listed node for a cancelled group, with a member's token.

**What remains.** A cancelled or expired group stays unknown after the foreign sender has replaced its key. O7 needs the result of that sender's order, and PR3 withholds it from then on. `qledger payment` proves the own leg's result.

**Tests.** Four in `testing/system/payments/test_groups_with_member_token.py`, and `test_bug_3321_forbidden_bulk_shows_only_the_results_of_own_orders`.
