# Bug 2043: an offered return reveals another bank's pending payment

A model tester found it.

**How it showed** (measured, on `devnet --gateways 3`). Bank A held a payment to B for approval. With its own peer certificate, bank C offered A a return of that id, and got `unavailable`. An absent or settled id got NOOR.
So a bank can test guessed ids. It learns no amount or party.

**Cause.** `check_return` tested whether the original is pending before it compared its accounts with the return's.

**Fix.** It compares the accounts first, and treats a held payment as absent, because its payee has not been offered it.

**Test.** `test_bug_2043_*` in `testing/system/gateway/test_gateway_identifiers.py`.
