# Bug 3063: the SDK cannot prepare a group with many senders

A model tester found it in c2c08686.

**How it showed** (measured). For 4,096 senders at a round trip of 10 ms, `prepare_group` raised `UnavailableError` in both attempts.

**Cause.** It read one sender's key after another, all within one timeout.

**Fix.** It reads 16 keys at once, like the command. With over 16 senders each read has its own timeout (K28). The same run succeeds in its first attempt.

**Cost.** A large call can last longer than `timeout_s` while it makes progress. It ends at the first failed read.

**Test.** `test_prepare_group_reads_senders_concurrently` in `sdk/python/tests/test_sdk_large_calls.py`.
