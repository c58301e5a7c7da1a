# Bug 3061: the SDK leaves settled payments unknown if they are repeated in another order

A model tester found it on the previous release.

**How it showed** (measured under rule version 4, on four cores of an overloaded machine). 65,536 payments had settled in 128 calls, beside 15,000 transfers/s. One `send_payments` repeated them, sorted by reference.
All were `OutcomeUnknown` after 32 s, and again after 36 s.

**Cause.** Each chunk has receipts in every block, and an answer proves 8 blocks. The proofs of those 16 lookups existed only in their attempt, so the timeout discarded them, and every repeat started anew.

**Fix.** The attempts of a step share the proofs of their lookups. A step that times out after it got a new one is repeated, unless the call has one deadline. Submissions and `find_outcomes` both use this.
The same run then returned all 65,536 receipts, after 94 s (measured once, on the same cores).

| Option (by reasoning) | Result |
|---|---|
| Record each proved result at once | The call still ends with unknown outcomes, and an equal repeat proves the same first blocks again |
| Extend the timeout at each proof | It changes the timers of every hedged call |
| **Keep the proofs, and repeat the step** | Chosen. Each repeat needs a new proof, so their count is bounded by the chunk's size |

**Left.** The Rust client has the same structure. It was not tried, and by the tester's reading of the previous release it only slows down.

**Tests.** `sdk/python/tests/test_sdk_proof_progress.py`.

**Cost.** A chunk with settled orders in over 8 blocks and a pending order waits for a second timeout in a halt.
