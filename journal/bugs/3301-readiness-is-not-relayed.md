# Bug 3301 (open): readiness signatures do not pass failed links

A model tester found it. It breaks C34 and P4.

**How it shows** (measured). Failed links leave no validator directly connected to a quorum. Blocks are finalized at the full rate, but a stake change stays staged, and `submit` exits with 3 and names voting validators as not ready.
It showed with six validators in a ring, in a line, and in two sites with one link. By reading, a rotation or removal also stays staged, and its validator refuses all submissions meanwhile.

**Cause.** `Staging::receive_signature` (`crates/protocol/replica/src/staging.rs`) forwards a signature only if no validator has sent it. R12 routes only votes, timeouts and lane heads.

**Possible fix,** not tried. Add the stored signatures of the requested signers to a route's answer (R12).

**Test.** `testing/system/governance/test_staged_change_with_failed_links.py`, an expected failure.
