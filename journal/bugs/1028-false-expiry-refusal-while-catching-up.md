# Bug 1028: a node that catches up refuses a valid expiry as too far

`test_scenario_passes[two-gateways]` found it, once, at a load average near 300.

**How it showed.** A node that had just resumed answered 422 `expiry_too_far` at height 16, for a body with `expiry_height` 32 and `lifetime` 15.
`max_lifetime` was 16, so the body broke no rule at that height (A6). `docs/reference/api.md` specifies the retryable 503 `height_not_reached` for a node below `unused_through`.
The same bytes settled at height 19. No refusal proves that an order is unpaid (K13), but a client need not resend after this one.
The history checker reported `response_format`, as it did for every status 422, also a correct one.

**Cause.** Admission waits for `unused_through` only if the body's expiry is within the limit. If a block brought the expiry within the limit after that
decision, the later check found the node below `unused_through`, and gave `expiry_too_far` for it.

**Fix.** The later check fails the request with `height_not_reached`, as the first one does, and admits nothing. The checker accepts a JSON `expiry_too_far` only if
the expiry exceeds the limit at the height that the message names, and that height passes the checks of an answer's height. The recorded history still fails, now with `refusal`.

**Cost** (counted). One more pass over a request's bodies, instead of the same computation for each new body. In this race, the other transactions of a batch need a resend too.

**Limits.** For binary results the checker does not know the height of the check, and allows 64 s of blocks. It would accept this refusal there.

**Tests.** `test_bug_1028_*` in `crates/node/api/tests/api/submission.rs` and `testing/history/tests/test_doctored_histories.py`.
