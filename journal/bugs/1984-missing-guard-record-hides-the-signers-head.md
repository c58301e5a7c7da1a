# Bug 1984: a missing guard record hides the signer's head from `restart propose`

A model tester found it.

**How it showed** (measured). Every node lost its latest blocks and `signing-guard`, but kept `signing`. The command printed only `KEPT as the base`, and wrote a manifest that dropped a confirmed payment. With the guard records, it required `--discard` for the signers' heads.
The status said `needs answers from more validators`, which the recovery page does not list.

**Cause.** While the two records differ, the gate reports the lower position (U13), and the replica takes `signer_head` from that.

**Fix.** The status has the higher position in `highest_parent`, which `signer_head` and the problem's text use. That also covers a lost `signing` beside an intact guard record.

**Test.** `test_bug_1984_*` in `testing/system/recovery/test_proposal_finds_every_head.py`.
