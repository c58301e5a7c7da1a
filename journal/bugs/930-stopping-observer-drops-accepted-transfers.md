# Bug 930: a stopping observer drops transfers that it accepted

A model tester found it: 7 of 8 stops of an observer under load lost `pending` transfers. It is also in 04284e4.

**Cause.** A stopping node forwarded nothing, because a validator seals its intake instead. An observer has no lane.

**Fix.** Only a validator stops forwarding. No other option was tried.

**Test.** `test_bug_930_*` in `crates/protocol/replica/tests/protocol/forward_limits.rs`.

**Cost.** None expected (not measured). The handover still ends after 3 s, which allows one repetition of an unanswered forward.
