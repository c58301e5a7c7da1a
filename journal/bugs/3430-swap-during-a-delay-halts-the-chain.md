# Bug 3430: `swap` skips its check while a quorum is only slow, and halts the chain

A model found it by running the tests under [uneven stalls](../uneven-stalls-light.md).

**How it showed.** `test_swap_of_a_validator_with_a_wrong_clock_is_refused` failed. The three validators that voted took 2 s for one block. `swap` exited with 0, and finality stopped.

**Cause.** A node reports a halt two block intervals and 1.5 s after the last block, and `swap` skipped its check in every reported halt. A refused swap is checked again for up to 10 s, so one slow block in that time was enough.

**Fix.** The check also applies in a reported halt if the available validators form a quorum and their prevotes do not differ. No swap is needed to end such a halt, and a swap that keeps a quorum still proceeds.

**Test.** `testing/system/governance/test_swap_during_delay.py` pauses one validator. Without the fix, the swap exited with 0.

**Cost.** None measured. **Limit:** a validator that is paused for longer than `silence_timeout_ms` counts as missing, and the check is skipped as before.
