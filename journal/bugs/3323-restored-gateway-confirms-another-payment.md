# Bug 3323: a restored gateway confirms a payment that it never made

A model tester found it.

**How it showed** (measured). `pay-1` paid Alice. After a restore of the journal, `pay-1` for Bob with the same amount got `settled` with Alice's receipt, and the unchanged resend for Alice got `id_reused`.

**Cause.** The gateway compared a lost journal's transfer with the resend by accounts and amount only. It did so in three functions: at the admission, at a held payment's release, and for the outcome of a sent order or cancel.

**Fix.** All three now call `decide_by_message`. It derives the transaction id from the resend, which needs no node. If that differs, it fetches the proved body and compares the message hashes.
A new id with another message gets `id_reused` and is not journaled, so the original can still be resent. One that is already journaled is rejected with AM05.

**Options** (by reasoning). The id alone is not enough, because a resend may change its deadline. A leg has no hash, and another key gives another salt.
Answering `cannot_exclude` there would deny every correct resend its answer, so those still match by accounts and amount, as the guide says. The hash does not cover `uetr` either.

**Test.** `test_restored_gateway_does_not_confirm_a_payment_to_another_creditor`, with one case for each function. All three fail before the fix.

**Cost** (counted). Each settled payment computes its message hash and transaction id once more. A recovered payment takes a second journal transaction.
A recovered return, or a resend with another deadline or key, needs a node that has the transaction, and until then gets `unavailable` or stays pending.
