# Bug 706: the only witness loses a double proposal

A review of 04284e4 found it by reading. The witness lost a proposal after 1,024 later ones that it could not deliver, or by a crash before its sync.

**Cause.** One limit covered all proposers, and the oldest proposal was evicted.

**Fix.** The proposer with the most undelivered proposals loses its oldest (C21). So each keeps at least an equal share.

**No fix for the crash.** Until its sync ends, the witness's disk equals that of a validator that crashed before the proposal arrived. Delaying the prevote until the sync would not help, because the prevote only adds copies. The fault model states this.

**Test.** `test_bug_706_*` in `crates/protocol/replica/tests/protocol/double_proposals.rs`.

**Cost.** None.
