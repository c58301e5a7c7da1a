# Bug 3124: a failed token in another slot stops a validator whose own token is healthy

A model tester found it on c2c08686. It breaks M9.

**How it showed** (measured, also on version 4). An unrelated token of the same module answered `C_GetTokenInfo` with an error. After one failed signature, the validator never reopened its own token, and the chain halted.

**Cause.** `find_slot`, and the library's `get_slots_with_initialized_token`, failed at the first error of any slot.

**Fix.** `select_slot` skips an unreadable slot, and names it in the error unless exactly one token matches. The node, the signer and the commands share that function. The original script now passes.

**Test.** `test_bug_3124_unreadable_slot_is_skipped` in `crates/node/pkcs11`.

**Cost.** None.
