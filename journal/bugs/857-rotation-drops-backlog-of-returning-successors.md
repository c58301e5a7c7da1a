# Bug 857: a rotation in a halt drops the backlog if the lane's successors have just returned

A model tester found it in the fix of [bug 420](420-rotation-drops-halt-backlog.md). Of 800,000 pending transfers, 16,800 and 44,100 settled (measured).

**Cause.** Only the next two validators resubmitted a cleared lane, and each held only a prefix of it. The complete holders dropped it.

**Fix.** A validator announces what it has taken. Every other holder keeps the cleared branch until its turn, and takes what fewer than two have announced (C26).
The former owner may be the only holder, and peers no longer serve its key, so it keeps its batches on disk and takes them after its restart with the new key.

**Options**, none measured. Choosing successors by `HeldTips` fails because only proposers receive them, and only for suspected lanes. If every holder resubmitted at once, 320 validators would send the backlog 320 times.

**Test.** `test_bug_857_*` in `crates/protocol/replica/tests/protocol/lost_backlogs.rs`.

**Cost.** One more lane message. The owner's restart sends its cleared batches a third time, and the replay window skips them.

**A removed validator that is the only holder.** Its node is then an observer, and forwards what it holds to any validator that lists it. A transfer that it had accepted in isolation
stayed pending while none did, and settled once they did (measured). Accepting forwards from a removed key without that listing is no safe fix: a removal is the remedy
against a stolen key or a flooding validator. Those transfers were never final, and their members' resends settle them, as after that node's crash.
