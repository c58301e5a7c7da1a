# Bug 862: an owner forks its lane at a damaged batch, and drops its transfers

A model tester found it. After one flipped bit in the owner's batch log, 4,688 of 5,000 pending transfers settled (measured), although a peer held the batch.

**Cause.** The owner sealed on the head below the damage at once. Holders followed the new branch, and the owner could not resubmit what it lacked. A lost last batch or an empty disk had the same effect.

**Fix.** Each peer tells a connecting owner the head that it holds. The owner fetches what it lacks, and its first seal after a start or a loss waits while that fetch advances (C30).
Waiting only for detached batches was rejected, because it misses a lost end of the lane. If holders resubmitted every orphan, a faulty owner could spend their quotas.

**Test.** `test_bug_862_*` in `crates/protocol/replica/tests/protocol/lost_backlogs.rs`.

**Cost.** One message per connection with a backlog. A faulty peer can delay the first seal by 5 s, and so hide the true head. Intake is forwarded meanwhile.
