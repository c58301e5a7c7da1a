# Bug 3523: a restored queue waits for funds for a payment that is paid

A model tester found it.

**How it showed** (measured). A backup had a payment of 1,500.00 in its queue, which settled afterwards. After the restore, a payment of 1.00 waited behind it with a balance of 500.00, and was rejected with AM04 at its deadline.

**Cause.** The queue compared its head with the funds before it read the statement's result for it.

**Fix.** A head whose result is in the statement is released without funds, and takes that result.

**Test.** `test_paid_head_of_a_restored_queue_needs_no_funds`. **Cost** (counted): two more journal reads in each poll of the queue.
