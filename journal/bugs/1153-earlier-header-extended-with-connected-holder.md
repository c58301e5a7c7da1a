# Bug 1153: validators extend an earlier `trusted_header` while the holder of the later blocks is connected

**Closed by the [restart manifest](../restart-manifest.md).** `restart propose` reads each listed node itself, writes no manifest while a connected one is not listed, and names each absent observer that a node admits (F12).
`test_no_manifest_ignores_an_observer_that_only_one_validator_lists` in `testing/system/recovery/test_restart_after_loss.py` checks that.
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it on 8f88b4dd, as two remaining cases of bug 1030. 04284e4 kept the payment in both.

**How it showed** (measured by the tester, 3 of 3 runs each). The fork procedure named an earlier block than the kept head, which only an observer had. The validators extended it, and lost a settled payment.
In one case, only the validator with 7% listed the observer. In the other, the observer had pruned the header's child.

**Cause.** A validator that refused the header still sent its recovery statement, with which the others ended their recovery. The search ignored a peer without the child.

**Fix** (F8). The search accepts the same proofs as `node rejoin`, which removes its special case. A validator that waits at a refused header answers no recovery query.
Without a third of intact stake, the other emptied validators need every validator's statement or a permit, so they wait too.

| Option, compared by reasoning | Result |
|---|---|
| Store the later header, and serve it to the others | They may have ended their search, and it needs a new stored format |
| Only log a pruned peer's later head | The payment is still lost |
| Search on validators that were not emptied too | One observer of the abandoned branch would halt restored validators, as in bug 1147. Not built |
| **Withhold the statement** | Chosen |

**Open.** A validator that was not emptied does not search. If only such validators list the holder, the emptied ones extend the header. That case is an expected failure.
A `node rejoin` on validators with a supermajority that are not connected to the holder also replaces the withheld statement (by reading).
A failover to a standby discards the refusal (bug 1174).

**Cost** (counted). No further request unless the peer has pruned the child, and then one or two. A pruned or Byzantine holder of a longer and newer abandoned branch now causes the halt of bug 1152.
That halt now also affects a restore whose backup has over a third of the stake (bug 1173, measured).

**Tests.** `test_bug_1153_*` in `testing/regressions` (extended).
