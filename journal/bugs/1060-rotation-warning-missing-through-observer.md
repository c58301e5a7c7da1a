# Bug 1060: `membership rotate` omits its warning if it lists only an observer

A model suspected it, and a model-written test showed it on 913b5352.

**How it showed** (measured). The only listed node was an observer of one validator. The rotation of a validator that the quorum needs printed no warning, in 2 of 2 runs.

**Cause.** A node lists only its connected peers as ready. `is_finality_paused_by_rotation` is false if that list has no quorum before the rotation, so the command treated an unknown effect as none.

**Fix.** If the list has a quorum neither before nor after the rotation, `rotate` and `submit` warn that the effect is unknown.

**Test.** `testing/regressions/test_bug_1060_*`, seen failing.

**Cost** (counted). No further request.
