# Bug 826: `group sign` demands `--from` for the file that `group prepare --from` accepted, and has no such option

**Open.** A model tester found it on 04284e4.

**How it showed.** For a file with the columns `to,amount`, `group sign --legs` says that `--from` is required, and then rejects that option (3 of 3 runs). A `from` column avoids it.

**Cause.** `check_legs` (crates/cli/src/commands/group/mod.rs) passes no sender, and `SignArguments` has no `from`.

**Suggested fix.** Add `--from` to `group sign`.

**Test.** `testing/regressions/test_bug_826_group_sign_lacks_from_option.py`, an expected failure.
