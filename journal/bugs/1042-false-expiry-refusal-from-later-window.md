# Bug 1042: a node that catches up still gives a false `expiry_too_far`

Found by a model tester. 04284e4 has it too.

**How it showed.** With `max_lifetime` 16, a node that had just resumed refused a body with `expiry_height` 174 as `expiry_too_far` at height 169.
The body broke no rule at that height (A6). It could no longer execute when it was refused, and the tester saw no loss or second payment.
The symptom is that of [bug 1028](1028-false-expiry-refusal-while-catching-up.md), from another race.

**Cause** (the tester's reading of the code). `screen_transactions` fixes `lookup.height`, and later reads `payments_after` from the current state.
If the node applies blocks in between, `payments_after` can pass the body's `unused_through`, and `check_body` gives `ExpiryTooFar`.
The body must expire within those blocks, so this is rare with the default lifetime. The history checker would report it as `refusal`, so it could fail the scenario `two-gateways`.

**Fix.** Admission reads `payments_after` before the lookup. That value only grows, so a body that it does not cover is uncovered at every later height.
The state can be one block above the published height, so the lookup first waits for that block if an unexpired body is uncovered, as it does for a wrong key.
`max_lifetime` and the rule version had the same race. If they differ before and after the lookup, the check starts again.

**Options** (by reasoning). A 503 would fail a whole batch for one body. The ledger keeps no `payments_after` of an earlier state.

**Cost** (counted). One more read of the limits per request. A body that becomes uncovered during the check is `pending` and then expires, like one that was admitted just before.

**Test.** `test_bug_1042_node_that_catches_up_refuses_no_valid_expiry`. It failed in 8 of 8 runs without the fix. A change of the rules during the check has no test.
