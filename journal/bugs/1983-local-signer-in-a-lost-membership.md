# Bug 1983: a local signer in a lost membership never adopts the manifest

A model tester found it.

**How it showed** (measured). Every node lost the blocks that registered a member, but kept `signing` and `signing-guard`, as `node restore` does. `restart apply` exited with 3, and only the log named the cause: `the signer needs the membership of epoch 1`.
Keeping only `signing-guard` has the same effect. A remote signer that kept running, and so still knew that membership, adopted the manifest.

**Cause.** Signer and guard verify a manifest under their own membership (U10), which no node has. The recovery page gives the remedy only for a remote signer. It works for a local one too (measured).

| Option | Result |
|---|---|
| Document the remedy for every signer | It stays as the fallback. Alone, it leaves a halt that needs a second manifest |
| Verify the manifest under the base's membership | Keys that the lost blocks retired could then approve it (F6) |
| Store the membership in both records | The guard changes, and every vote syncs a larger record |
| **The signer's host stores it in `signing-memberships`** | Chosen. One write per membership change. The file needs no trust, because both records have the hash. `node restore` keeps it |

**Test.** `test_bug_1983_*` in `testing/system/recovery/test_proposal_finds_every_head.py`.
