# Bug 824: `group sign` ignores `--created-at` beside a `--unused-through` that is too late, and a settled group is paid again

**Open.** A model tester found it on 04284e4.

**How it showed.** A group of 700 settles, and every node prunes its block. It is prepared again with the current height as `--unused-through`. `group sign` with that height and the true creation time signs it, and the account pays 1,400 (2 of 2 runs). `group send` refuses the same options, because spec/client.md K16 takes the lower bound.

**Cause.** With `--unused-through`, `check_legs` (crates/cli/src/commands/group/mod.rs) takes the offline path even if nodes are listed, and `Group::check_bodies` never reads `created_at_ms`.

**Elsewhere** (not run). The SDK's `Group.sign_legs`.

**Suggested fix.** With a creation time, use `Client::check_group`. Offline, refuse the combination.

**Test.** `testing/regressions/test_bug_824_group_sign_ignores_creation_time.py`, an expected failure.
