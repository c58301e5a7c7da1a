# Bug 3320: a member's token cannot prepare a group with another member's sender

A model tester found it. The member guide says that one party prepares a group.

**How it showed** (measured, 2 of 2 runs, without a fault). `qledger group prepare` exits with 3: the other account "does not exist, or does not belong to this token's member". The SDK's `prepare_group` raises `forbidden`. An operator's token works.

**Cause.** `fetch_public_keys` (`crates/cli/src/commands/group/mod.rs`) and the SDK's `prepare_group` read each sender's account for its key, which PR2 forbids. The earlier tests only called `send_group` with both members' secret keys.

**Fix.** `group prepare --public-key ACCOUNT=HEX` and the SDK's `public_keys` take the other senders' keys as input, as the Rust library does. A wrong key is harmless: its sender's `group sign` finds no leg.
Serving foreign keys instead would break PR2.

**Cost.** The members must exchange their public keys. `group send` with another member's secret key still needs an operator's token.

**Tests.** `test_member_prepares_a_group_with_a_foreign_sender` in `testing/system/payments/test_groups_with_member_token.py`, and `test_prepare_group_reads_no_sender_whose_key_is_given` in the SDK.
