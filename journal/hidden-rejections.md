# Hidden rejections, and bodies in flight at the upgrade

The options were decided by counterexample. Each defect was first reproduced in `testing/signing`.

## A marker that follows a rejection

A copy without the journal lists a lying and a dead node. It sees no marker and no rejection, sends a marker, and signs generation 0 with that height as
its bound. The first machine retries with generation 1, and both settle. To that copy, the batch looks exactly like a new one.

| Option | Result |
|---|---|
| Without a creation time, require every listed node | Safe, but one dead node stops every new batch of an existing program |
| Never retry a row of a batch with a rejected marker | Breaks `--retry-rejected` on existing journals, and misses the file that lacks its 16 lowest senders |
| The retry replaces the rejected marker by a settled one | An honest entry node answers with the first result, and admits nothing |
| The retry cancels the rejected generation | A duplicate until the window drops the rejection, and then refused in the same way |
| A new reference for markers, with a flag | The retry needs the lowest sender's key, and d329190 no longer sees the marker |
| **The retry settles a fence, and each side then reads the other's entry (K25)** | Chosen. Both are entries of one statement, so they are ordered, and the later writer stops |

An ordinary retry sends no fence, because its marker precedes the rejection. The costs fall on batches of d329190, and on senders beyond the 16 lowest:
one more statement entry, and no retry while a listed node is down, unless the batch has a recent creation time. A client of d329190 sends no
fence, so every machine that pays a batch must be upgraded.

**Wrong guess:** that a proved receipt ends a lookup. After a hidden rejection, a reference has two results, and a node can show only the first. The
client then reported `rejected` for a paid order. It now reads the statement after such a rejection.

## A body of version 1 in flight

Rule version 2 executes bodies of version 1, which neither consume nor check a payment id. A unique retry and the first body can therefore both settle.

| Option | Result |
|---|---|
| They check and consume the id, or are skipped | Complete, but a new rule version in four executors. It would also reject the repeated references that version 1 allows |
| No client signs a caller's reference for 1,024 blocks after the upgrade | Complete, but every program without a creation time stops for 17 minutes, also for new orders |
| The entry node refuses such a body after a unique result | Built. It stops a resend, but not a body that a node already holds |
| **Wait if the order says that it is older. Without a bound, require every listed node's answer (K26)** | Built. It leaves an order without a bound whose body a running node withholds, or holds in a backlog |

An independent model-written review then paid twice or misstated an order in nine more ways, which `version_1_bodies.py` and `test_signing_paths.py` hold. **The wrong
guess** was that only signing needs a check: stored bytes, and a journal's, were sent without one. A creation time in the first minute after the upgrade
at first counted as none, so that new orders did not wait. Its clock may be that far ahead, so it paid twice, and those orders now wait too.

One finding remains, and the fault model states it: a node hides the rejected marker of d329190, and a copy pays another version of the file. That copy sees exactly a new batch.

## The lifetime of a group's extension

Admission refused any lifetime above `max_lifetime`, although V12 executes one. `group submit` picks the longest executable extension, so it was refused from a
quarter of the window on. Admission now applies V12 alone.
