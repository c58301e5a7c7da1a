# Bug 204: A posted hold is reported as unpaid

Found on 04284e4 by a model tester. The second signing of a post got `unknown_hold`, which `--resend`, `cancel` and the SDK reported as
"nothing was paid".

**Cause.** Each signing had its own random reference. Only `hold post` looked the hold up, and it accepted one node's denial.

**Fix.** Such a reference now starts with `qlhold`, so its bytes and its receipt show that the hold names the order. Its rejection or cancel
is final only with a proved release, or for an amount or time that can never settle. Bytes that 04284e4 signed lack the prefix, and keep
their own receipt as the result.

**Options,** compared by reasoning only. A reference derived from the hold would be consumed for good by a temporary rejection. Applying the
rule to every post would report one payment for two references of the caller.

**Test.** `test_bug_204_*` in `sdk/python/tests/test_order_outcomes.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** 80 random bits instead of 128. A post for a frozen account or a mistyped hold is unknown instead of rejected.
