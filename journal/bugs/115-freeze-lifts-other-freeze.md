# Bug 115: A freeze of one direction lifts a freeze of the other

Found on 04284e4 by a model tester. Three concurrent one-way freezes all succeeded, and left one direction unfrozen.

**Cause.** Under rule version 2 a freeze sets both flags. The clients copied the other flag from a read, and their repair took such a stale
copy for an intention.

**Fix.** The repair is deleted. Under rule version 2, `--only` and `Freeze` with `None` are refused before anything is signed.
Under [rule version 3](../rule-version-3.md) they sign a freeze whose mask keeps the other flag.

**Test.** `test_bug_115_*` in `sdk/python/tests/test_sdk_views.py`, which failed with the SDK of 04284e4, and in
`testing/web/test_payment_view.py`. They replace the tests of the repair.

**Cost.** Under rule version 2 the commands cannot freeze one direction. The libraries can still set both flags explicitly.
