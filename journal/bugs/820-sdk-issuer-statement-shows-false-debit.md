# Bug 820: The SDK's statement shows each `fund` and `defund` as a debit of its whole amount from the issuer

**Open.** A model tester found it on 04284e4.

**How it showed.** After the issuer funds an account with 900, `qledger statement` shows a debit of 0. The entry of `Client.iterate_statement` is a debit whose only amount, that of its receipt, is 900, beside an unchanged balance (2 of 2 runs).

**Cause.** `StatementEntry` (sdk/python/qledger/records.py) has no `amount`, unlike the Rust type. Only `revert_entry` knows the issuer's exception.

**Suggested fix.** Add `StatementEntry.amount`, and use it in `revert_entry`.

**Test.** `testing/regressions/test_bug_820_sdk_issuer_statement_shows_false_debit.py`, an expected failure.
