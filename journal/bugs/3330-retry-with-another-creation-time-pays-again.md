# Bug 3330 (open): a retry with another `--created-at` pays again after one lifetime

A model found it by reading the previous release, and a model tester reproduced it under rule version 4.

**How it shows** (measured). A transfer settles, and is repeated with the same reference and a new `--created-at`. Within one lifetime the command exits with 5. After it, the command pays again and exits with 0.
The default lifetime is 5 minutes. The previous release refused such a retry for about a day.

**Cause.** An order is identified by its sender, reference and creation time. The state forgets a reference after one lifetime, because all references would take 21 GB a day, and the client does not search older history for it.

**Why it is open.** No fix was tried. The [fault model](../../docs/concepts/fault-model.md) and the member guide describe the behaviour, but a warning does not prevent the second payment.

**Test.** `test_retry_with_another_creation_time_pays_once` in `testing/system/payments/test_repeat_with_changed_options.py`, an expected failure with a lifetime of 5 s.
