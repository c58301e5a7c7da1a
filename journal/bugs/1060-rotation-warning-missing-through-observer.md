# Bug 1060 (open): `membership rotate` omits its warning if it lists only an observer

A model suspected it, and a model-written test showed it on 913b5352.

**How it shows** (measured). The only listed node is an observer of one validator. The rotation of a validator that the quorum needs printed no warning, in 2 of 2 runs. If all validators list that observer, it warns (1 run).

**Cause** (by reading). A node lists only its connected peers as ready. `is_finality_paused_by_rotation` is false if that list has no quorum before the rotation, so the command treats an unknown effect as none.

**Possible fix** (not tried). If the list has no quorum, warn that the command cannot tell whether finality pauses.

**Test.** `testing/regressions/test_bug_1060_*`, which is expected to fail.
