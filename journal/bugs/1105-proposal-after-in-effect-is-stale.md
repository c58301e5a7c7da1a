# Bug 1105: `membership propose` directly after "In effect" gets a used sequence number

A model tester found it. 04284e4 has it too.

**How it showed.** With 40 ms slower fsyncs, 6 of 30 proposals had the previous change's sequence number, and `submit` blamed a competing change.

**Cause.** The membership commands read the listed nodes' stored headers without the read barrier, so that they work in a halt. A node stores a block after it is final.

**Fix.** `membership list`, `propose`, `approve`, `rotate` and `upgrade` also read through the barrier. They use the stored headers if no listed node passes it within 5 s.

**Options.** Printing "In effect" only after the submitting node's fsync does not cover a proposal through another node, so it was not built.
A second read with the same client failed the test, because it carries `min_height` and so skips the barrier.

**Test.** `testing/regressions/test_bug_1105_*`, seen failing.

**Cost** (counted). One more read from each listed node, concurrent with the survey. A blocked barrier delays a command by 2 s, or by 5 s if a listed node is also unresponsive.
