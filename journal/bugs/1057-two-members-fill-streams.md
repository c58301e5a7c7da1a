# Bug 1057: two members can take all streams or exports of a node

A model suspected it, and a model-written test showed it on 913b5352.

**How it shows** (measured). Two members follow `/v1/members/1/stream` eight times each, within their limit of 12. A third member's export gets 503. A stream export never ends, so neither does the refusal.
The same holds for `/v1/stream` with `max_streams = 16`. It showed in 1 of 1 and 2 of 2 runs. With seven streams each, the third member gets 200.

**Cause** (by reading). `Resources::create_shares` limited each member to three quarters of `streams` and `exports`, but guaranteed it none, unlike the budgets of [bug 1006](1006-waiting-lookups-exclude-other-members.md).

**Fix.** A member's first export and first two streams take nothing from the node's budget.

**Options** (not built). A fixed reserve for first exports keeps the memory bound, but enough members that follow one stream each would fill it.
Two guaranteed exports would double the cost. So a member that follows a stream export can still be refused a second export.

**Cost** (calculated, not measured). The memory bound grows by one export, up to 208 MiB, and two stream pages for each member with a token.

**Test.** `testing/system/limits/test_stream_share_per_member.py`; both cases got 503 without the fix. `test_bug_1057_*` in `crates/node/api/src/member.rs` checks the bound.
