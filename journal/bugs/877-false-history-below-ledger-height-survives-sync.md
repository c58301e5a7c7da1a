# Bug 877: A false history survives a state sync if the node lacks the block of its ledger's height

**Open.** A model tester found it on d5fc9e3. It is a remaining case of bug 801, and also needs former validator keys.

**How it showed.** An observer follows a network of former keys, and loses its newest segment, or is given a state without that state's block. It then joins the true network with a correct `trusted_header`. It is ready, and reports a transfer of the false history as `settled`.

**Cause.** `confirm_stored_history` (crates/node/src/state_sync/trust.rs) skips a newest header below the ledger's height, because an earlier state sync has confirmed it. That sync used the false state's membership.

**Suggested fix.** Confirm the ledger's tip if it is above the newest stored block.

**Test.** `testing/regressions/test_bug_877_false_history_below_ledger_height_survives_sync.py`, an extended expected failure with the lost segment.
