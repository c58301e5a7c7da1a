# Bug 1128: `quorum analyze` and `swap` directly after "In effect" use the previous membership

**Fixed.** Without a margin, `swap` reads the membership again for up to 4 s while it lacks the operator key. A barrier read was tried first, and did not help at that node. The tests are in `testing/system/governance`. The rest of this file describes c2c08686.

A model tester found it. It is a remaining case of [bug 1105](1105-proposal-after-in-effect-is-stale.md), and no regression from its fix.

**How it shows** (measured). The listed node's fsyncs take 150 ms longer. Directly after `membership submit` at another node, `quorum analyze --json` printed the previous parameters in 5 of 5 runs, and `membership list` in 0 of 5.
After the replacement of an operator key, `swap --dry-run` with the new key exited with 1: "no validator of this operator matches". Both are correct two blocks later.

**Cause** (by reading). Only the membership commands read through the barrier. These two call `get_recent_membership`, which reads the stored headers.

**Fix.** Both share the barrier read of the membership commands. `swap` skips it unless a node reports a positive margin, because a blocked barrier would delay the swap that ends a halt.

**Cost** (counted). One more read from each listed node. A blocked barrier delays `quorum analyze` by 2 s, or by 5 s if a listed node is also unresponsive.

**Test.** `test_bug_1128_*` in `testing/regressions`.

## Open

`swap` also skips the barrier read if the listed validator's margin is null, as when a failed link leaves it without a quorum of available validators.
Directly after the replacement of an operator key, it then says "no validator of this operator matches" (3 of 3 runs of a model tester). Nothing is sent. No fix was tried, for lack of time.
`test_bug_1128_swap_follows_a_change_without_a_margin` is expected to fail.
