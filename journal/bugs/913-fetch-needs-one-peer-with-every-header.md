# Bug 913: a lane's fetch never ends if each peer lacks other batches

The simulator found it with damaged batches, in seed 100,011,191. It has not been shown on real processes.

**How it showed.** Every validator had lost other batches of one lane, and each batch had an intact copy. That lane's transfers had no result after 90 s (simulated).

**Cause.** A peer serves headers only down to its own gap. Such a reply counts as no answer, and each fourth unanswered request discarded the headers so far.

**Fix.** The headers are kept while the target is the same, because a new search would only fetch them again. Counting a partial reply as complete was rejected:
a peer that sends one header at a time would keep the fetch to itself.

**Test.** `test_bug_913_*` in `crates/protocol/replica/tests/protocol/lost_backlogs.rs` and that seed, both seen to fail.

**Cost.** 40 bytes per fetch.
