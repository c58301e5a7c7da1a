# Bug 890: after a halt, some transfers that an observer accepted do not settle

**Open.** A model tester found it on 1472e4b. Nothing confirmed is lost, and a resend of the same bytes is safe.

**How it shows.** With `--window-limit=4194304`, an observer accepts about 2M transfers before and during a 12 s halt. `backlog_count` then reaches 0, but 66,000, 130,000 and 46,000 `pending` transfers were not debited (3 of 3).
The last count stayed for 56 blocks. Whether they settle later is unknown. Through a validator, all 1,224,000 settled (one run).

**Cause.** Not established. It is probably in the forwarding of an observer's intake.

**A wrong guess.** All transfers settled on 8074141 (one run), so the fix of bug 710 was suspected and withdrawn. But 07e1704, which precedes that fix, left 96,000 (one run), and the fix was restored.

**Test.** `testing/regressions/test_bug_890_*`, an extended expected failure.
