# Bug 214: A later cancel hides a settlement

Found on 04284e4 by a model tester. A pruned node showed a cancel that followed the payment, and both clients reported `Cancelled`.

**Cause.** A node's history was checked only if it had no receipt.

**Fix.** A cancel or rejection is the result only if the window, every listed node or the statement excludes a settlement since the bound.
One at or below the bound refutes it, so the search starts at 0.

**Test.** `testing/system/payments/test_cancel_after_settlement.py`, which failed with the programs and the SDK of 04284e4.

**Cost.** With only pruned nodes listed, an old or undated order's cancel or rejection is unknown.
