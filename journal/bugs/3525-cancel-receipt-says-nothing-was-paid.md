# Bug 3525 (open): a lookup by a cancel's id says "nothing was paid" for a paid reference

A model tester found it in the fix of [bug 3330](3330-retry-with-another-creation-time-pays-again.md).

**How it shows** (measured). A retry with another creation time is refused, and the command cancels it. `payment` then exits with 5, but `receipt` with the cancel's id exits with 1 and says that nothing was paid.
So do `GET /v1/transactions/ID`, and the SDK's `wait_for_outcome` and `find_payment` with that time.

**Cause.** `resolve_receipt` in both libraries, and the node's `describe_receipt`, search for the reference's other settlement only if the receipt `defers_to_reference`. A cancel does not.

**Possible fix,** not tried. Those paths look the cancel's order up, which returns the other settlement (O8).

**Test.** An expected failure in `testing/system/payments/test_repeat_with_changed_options.py`.
