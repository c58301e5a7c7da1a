# Bug 890: transfers that an observer accepted are lost when their validator pauses

A model tester found it on 1472e4b. Of about 2M transfers that an observer accepted before and during a 12 s halt, 46,000 to 130,000 stayed `pending` although `backlog_count` was 0.
Nothing confirmed was lost, and a resend settled them.

**Cause.** Validators answered only refusals. An observer forgot a forward after about 0.5 s if its receiver was still connected, but a paused validator stays connected for 3 s.
The closed session then discarded its queue. A later refusal, or a full bulk queue, lost a forward in the same way.

The halt and the overload were not needed, and 04284e4 has the bug. With the default window and 16,000 transfers/s, and validator 0 paused for 12 s (measured, one run each):

| Build | Accepted | Missing after 24 s | Submitted, after the pause began |
|---|--:|--:|---|
| 04284e4 | 246,000 | 16,000 | 1.2 to 2.1 s |
| a615e57 | 246,000 | 10,000 | 1.6 to 2.1 s |
| Fixed | 242,000 | 0 | |

The session closed after 3.2 s. A lookup by resend found exactly the missing count `pending`, and the balance was then right.

**Fix.** A validator answers each forward of an observer. The observer holds a forward until its acceptance and one deadline more, and repeats it after a refusal,
a disconnection, or 2 s without any answer (C27). A validator that has not caught up refuses.

**The same mistake elsewhere.**

| Handover | Result |
|---|---|
| A state sync replaces the replica | It dropped the intake in memory, such as all that an isolated validator held. Reproduced, and fixed: the next replica gets it |
| A removed or rotated validator's last forwards and unsent batches | They were forgotten once it was an observer (by reading). It now forwards them again |
| A validator's forward | It is tracked until a block includes it |
| A lane owner's restart | Its batches are on disk, and a stop sends the intake first |
| A crash, or a primary that loses its signer for good | Intake in memory needs a resend. Only a receipt promises durability (P2) |

**Options.** Holding each forward until its receipt would cover a validator's later crash too, but needs the whole backlog of a halt in the observer's memory.
A fixed timeout per forward would send everything twice on a slow link.

**A wrong guess.** All transfers settled on 8074141 in one run, so the fix of bug 710 was withdrawn for a while. The loss depends on which validator is active in the seconds of the pause.

**Cost.** One small message per forward of an observer. A paused validator that resumes may seal a forward that was repeated, and the replay window skips the copy. Not timed.

**Test.** `testing/system/observers/test_observer_backlog_after_halt.py`, and in `crates/protocol/replica/tests/protocol/forward_limits.rs` and `forwarding.rs`.

**A race in the test.** `test_observer_repeats_a_forward_that_a_paused_validator_never_read` signed at validator 0's height and then paused all validators.
An observer that was one block behind could not reach `unused_through`, and answered 503 `height_not_reached`, as docs/reference/api.md specifies. The test now signs at the observer's height.
With 24 concurrent runs on 8 cores, it failed in 4 of 192 runs before and in 0 of 192 after (measured). The test of the isolated validator had the same race (by reading), and got the same change.
