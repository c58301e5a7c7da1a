# Bug 3340: with a signer's head, `restart propose` writes every receipt since the genesis

A model tester found it. It breaks F12: the payments file lists the receipts that only one branch has.

**How it showed** (measured). All validators are restored, and one remote signer or surviving signing record has seen a block above the backups.
The payments file then has 40,000 of the chain's 40,000 receipts (18.6 MB), where the correct list is empty. The command writes them before the manifest, and again in the run with `--discard`. No option skips that.
Extrapolated from 45,000 receipts/s: one day at 15,000 transfers/s would take 600 GB and 8 hours for each run, so the halt could not be ended in practice.

**Cause.** No node has the headers of a signer's head, so `relate_head` (`crates/cli/src/commands/restart/propose.rs`) finds no common block. `report_heads` maps that to height 0, and `write_payments` reads the base's branch down to height 1.
By reading, a source above a gap and a fork with pruned headers take the same path.

**Fix.** A head that may extend the base is no fork, as in `build_manifest`. The genesis counts as an ancestor without a search, which read every header.

**Left.** For a proved fork whose common block nobody has, the command still lists the base's receipts as far as the holders have them.

**Test.** `testing/system/recovery/test_proposal_with_signer_head.py`.
