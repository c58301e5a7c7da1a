# Bug 3320 (open): a member's token cannot prepare a group with another member's sender

A model tester found it. The member guide says that one party prepares a group.

**How it shows** (measured, 2 of 2 runs, without a fault). `qledger group prepare` exits with 3: the other account "does not exist, or does not belong to this token's member". The SDK's `prepare_group` raises `forbidden`. An operator's token works.

**Cause.** `fetch_public_keys` (`crates/cli/src/commands/group/mod.rs`) and the SDK's `prepare_group` read each sender's account for its key, which PR2 forbids. The earlier tests only called `send_group` with both members' secret keys.

**Possible fix,** not tried. Take the other senders' public keys as input, as the Rust library does.

**Test.** `test_member_prepares_a_group_with_a_foreign_sender` in `testing/system/payments/test_groups_with_member_token.py`, an expected failure.
