# Bug 1090: a validator that is removed during a partition never delivers its pending transfers

**Closed in version 4.** A validator that no other has served for 20 s refuses submissions. The loss of what it accepted earlier is inherent, and is in the fault model. The test is `test_removed_validator_stops_answering_pending` in `testing/system/governance`. The rest of this file describes c2c08686.

A model tester found it, in a [check of the fault model](../reviews/fault-model-arguments.md). No promise is broken, because `pending` is none (P2), and a resend to another node settles the transfer.

**How it shows** (measured). None of 5 transfers had settled 25 s after the partition ended. The node was not ready, but still answered new ones with `pending`.
With its key listed as an observer, all 5 settled.

**Cause.** Peers serve no removed key, so the node neither learns of its removal nor can forward. The fault model gave a stolen key as the reason, but a validator key cannot forge a transfer.

**Possible fix** (not tried). For one transaction lifetime, peers send a removed key the proof of its removal, and accept a bounded number of its forwards. That needs a further role in the mesh's access rules.

**Test.** `testing/regressions/test_bug_1090_*`, which is expected to fail. It passes without the removal.
