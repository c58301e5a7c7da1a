# The client under rule version 4

**Problem.** A client proved that a reference was unused by asking every listed node, so one stopped node left old orders without an outcome (bug 1202). Bounds, windows, statement
searches and group extensions all existed to avoid or replace that question.

**Now** every call signs, sends, and verifies the own receipt or the proof of absence. A lookup is the same without the signature. These decisions remained.

| Question | Options | Chosen, and why |
|---|---|---|
| Which nodes a lookup asks | All at once, or one and then all for the rest | The second. A rerun of a large file is then downloaded once. A lying first node costs one more round |
| A group with one cancelled leg | Unknown until every other leg has expired, or cancelled at once | Cancelled. No block can execute the group any more, and waiting would take a lifetime. A leg that another group has used still takes precedence, if the node reports it |
| Whether a hold is open | Every node denies a release, or a proof of its slot | The slot. The lookup of batch records already proves slots, so the last statement search went too |
| A repeated post without a reference | Look the release up first, or only after `unknown_hold` | Afterwards. The first post saves a lookup, and a repeat costs one rejected receipt |
| A new order during the upgrade's pause | Sleep until the floor, or sign a later time | The head's time plus the pause, for 1,024 blocks. It needs no wait, and not the first block's header, which may be pruned |
| A rejection or cancel from before the upgrade | An outcome, or unknown | Unknown for a sending call, because a node could hide a settlement of version 1 behind it. `payment` shows the receipt |
| The exit status of a used reference | 4, as first specified, or 5 | 5. Scripts read 4 as "settled, but an output failed" |

**A check that was nearly lost.** A body's expiry height kept former keys from placing a new transaction in an old block, which witnesses alone confirm. A creation time does not, because
a forged header can have any time. The last header of the epoch cannot be forged, so its time now limits the orders that the epoch can decide (K18).

**Measured** once, on four validators of one loaded machine, with unoptimized node builds: `pay` settled 1,000,000 rows in 20 s. After the lifetime, without client state, and with the first of two
listed nodes paused, a rerun proved all of them in 14 s and paid nothing.

`bench` sent 1,500 transfers per second for 1,850 s to two validators with 100,000 accounts, one of which was paused for 1,800 s. All 2,775,000 settled with one verified receipt, none expired,
and the backlog was gone 20 s after the halt (measured once). At 15,000 per second over 40M accounts, with two of four validators paused for 30 minutes, all 30,600,000 transfers got one verified receipt,
none expired, and the backlog of 27M settled in 160 s (measured once, at `15f1f13`; see [performance.md](../docs/performance.md)).
