# Bug 1006: two members' waiting lookups exclude the submissions of all others

A model tester found it in [a check under a memory cap](../reviews/endpoints-under-a-memory-cap.md). Two members each repeated 300 lookups,
padded to 512 KiB, that waited for `min_height`. A third member got `overloaded` for 19 and 23 of 40 submissions, and as many lookups (measured).

**Cause.** Since the fix of bug 984, a waiting lookup kept its raw body. Also, `max_request_bytes` had no guaranteed share,
so two members' shares of three quarters filled it. `max_waiting_transactions` had the same gap.

**Fix.** A lookup frees its body after parsing, and reserves 20 bytes for each key. In both limits each member has a guaranteed share,
as in `max_response_bytes`, which holds the largest submission.

**Options.** The first change alone leaves the limit open to unfinished bodies. The second alone keeps padding in memory.
A guarantee of 512 KiB, as for responses, would still refuse full batches. None of these was measured.

**Test.** `test_bug_1006_*` in `crates/node/api/src/member.rs` and `crates/node/api/tests/api/limits.rs`. All three failed without the fix.
With it, the tester's script had no refusal in three runs.

**Cost** (calculated). Each member can hold 5.4 MiB more, which `qledger_api_limit_usage` does not show.

**Not changed.** Two members can still fill `max_streams` or the 16 exports (by reading). A guarantee there would cost file descriptors,
or up to 208 MiB for each member.

**The size of an export.** The tester's lead was right: a statement or stream holds all of its member's entries in a block.
An entry has 136 bytes, a transfer has two entries, and a post with its release has three. A full block of posts therefore takes 208 MiB,
not the documented 70 MB, and the API's bound is 7.4 GiB, not 5.2 GiB (calculated).
