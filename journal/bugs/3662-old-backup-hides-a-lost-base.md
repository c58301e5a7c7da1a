# Bug 3662 (open): after a lost base, `restart propose` continues an old backup without `--discard`

A model tester found it. It is a remainder of bugs 3651 and 3652.

**How it shows** (measured). The base's holder was restored at height 40, and the pruning nodes stored 279 blocks but gave no head. With the printed `--omit` options, the manifest continued block 40, and named neither the lost base nor a later payment.
Only the holder adopted it, so nothing was lost, and the chain stayed halted.

**Cause.** The command drops the manifest notice of a node without a head, and refuses only a manifest that continues the genesis.

**Possible fix,** not tried. Keep those notices, and count their bases as heads.

**Test.** None.
