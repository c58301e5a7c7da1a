# Bug 1057 (open): two members can take all streams or exports of a node

A model suspected it, and a model-written test showed it on 913b5352.

**How it shows** (measured). Two members follow `/v1/members/1/stream` eight times each, within their limit of 12. A third member's export gets 503. A stream export never ends, so neither does the refusal.
The same holds for `/v1/stream` with `max_streams = 16`. It showed in 1 of 1 and 2 of 2 runs. With seven streams each, the third member gets 200.

**Cause** (by reading). `Resources::create_shares` limits each member to three quarters of `streams` and `exports`, but guarantees it none, unlike the budgets of [bug 1006](1006-waiting-lookups-exclude-other-members.md).

**Possible fix** (not tried). Guarantee each member one export and a few streams, with `with_parent`. The memory bound then grows with the member count, by up to 208 MiB each.

**Test.** `testing/regressions/test_bug_1057_*`, which is expected to fail.
