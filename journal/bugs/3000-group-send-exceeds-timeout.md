# Bug 3000: `group send` takes almost twice its timeout

A model tester found it in c2c08686, for `cancel` too. It breaks K28.

**How it showed** (measured). The chain is halted, and the listed node is paused for the first 8 s. With `--timeout 10`, `group send` ended after 18.0 s, with the correct status 3.

**Cause.** The key check and the submission each had their own timeout. 38d78ad4 had already put the steps of `cancel` and `payment` into `Client::limit_call`, and removed the extensions of `group submit`.

**Fix.** The steps of `group send` and `group prepare` share one timeout.

**Cost.** None. With over 16 senders each key read keeps its own timeout, as in a large batch, because one timeout might never suffice for 4,096 reads.

**Test.** `test_key_check_of_cancel_and_group_send_shares_the_timeout` in `testing/system/clients/test_client_errors.py`.
