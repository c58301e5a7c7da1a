# Bug 3524 (open): after a refused leg, the initiator signs a net group that the quote does not cover

A model tester found it.

**How it shows** (measured). The initiator's bank refused one of the other bank's queued payments. The group was sent without that leg. It failed, and both banks' accepted payments were rejected an hour before their deadline.
With a smaller leg it settled, and took the funds that a more urgent payment waited for. No money was lost.

**Cause.** The initiator releases its payments for the quoted total, and never compares the other bank's legs with it.

**Why it is open** (by reasoning; no fix was tried). That comparison would only withhold the group. The released payments are then sent as transfers, with the same two results.
They need a way back into the queue, as in [bug 3325](3325-urgent-payment-rejects-peer-queue.md).

**Test.** `test_refused_leg_does_not_reject_the_accepted_payments`, an extended expected failure.
