# Bug 1042: a node that catches up still gives a false `expiry_too_far`

Found by a model tester. 04284e4 has it too. Open: no fix was tried.

**How it showed.** With `max_lifetime` 16, a node that had just resumed refused a body with `expiry_height` 174 as `expiry_too_far` at height 169.
The body broke no rule at that height (A6). It could no longer execute when it was refused, and the tester saw no loss or second payment.
The symptom is that of [bug 1028](1028-false-expiry-refusal-while-catching-up.md), from another race.

**Cause** (the tester's reading of the code). `screen_transactions` fixes `lookup.height`, and later reads `payments_after` from the current state.
If the node applies blocks in between, `payments_after` can pass the body's `unused_through`, and `check_body` gives `ExpiryTooFar`.
The body must expire within those blocks, so this is rare with the default lifetime. The history checker would report it as `refusal`, so it could fail the scenario `two-gateways`.

**Options.** Use the `payments_after` of `lookup.height`, or answer 503 if a body is uncovered and the state is above that height. `is_left_to_consensus` has the same check.

**Test.** `test_bug_1042_node_that_catches_up_refuses_no_valid_expiry` is an expected failure. It failed in 7 of 7 runs, and passed in one control run without pauses.
