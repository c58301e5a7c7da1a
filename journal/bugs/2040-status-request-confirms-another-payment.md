# Bug 2040: a pacs.002 confirms the identifiers of an unpaid payment

A model tester found it.

**How it showed** (measured, on `devnet --gateways 2`, without a fault). `TxId` 1001 had settled.

1. A second pacs.008 reused that id with another amount, `EndToEndId` and UETR, and got RJCT with AM05. A pacs.028 with all three of its identifiers got ACSC, and the answer repeated them.
2. A payment with `InstrId` 1001 and another `TxId` waited for an approver. A pacs.028 with its `OrgnlInstrId` and `OrgnlEndToEndId` got ACSC. This bank reused no id.
3. Two transactions of one pacs.008 differed only in their UETR. Both got ACSC, each with its own UETR, and one was paid.
4. A pacs.004 was paid although its `OrgnlEndToEndId` was not that of its `OrgnlTxId`.

**Cause.** The gateway selected a payment by one id, which is a `TxId` or an `InstrId`. The pacs.002 copied the other identifiers from the request, without comparing them with the journal's.

**Fix.** Each `InstrId`, `EndToEndId` and UETR that a pacs.028 or a return gives must be that of the journal's record. Otherwise the pacs.028 gets PDNG with NOOR, and the return is rejected with NOOR.
Another UETR in a resend counts as another payment. The `InstrId` comes from the stored XML, so the journal's format is unchanged.

**Options,** compared by reasoning only. RJCT with AM05 for the pacs.028 would be wrong for a settled payment whose request has a mistyped identifier; PDNG is safe for both.
Comparing only the identifiers that both sides have would still confirm a pacs.008 that reuses the id of a JSON payment.

**What remains.** A resend may have another `InstrId` and `MsgId`, which belong to one send, and its pacs.002 repeats them. `OrgnlMsgId` is not compared. After the journal has lost a settled payment, its resend is compared only by amount and accounts.

**Test.** `test_bug_2040_*` in `testing/system/gateway/test_gateway_identifiers.py`.
