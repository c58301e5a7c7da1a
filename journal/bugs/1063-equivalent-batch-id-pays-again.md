# Bug 1063: A batch id with other code points pays the file again

Found by a model tester.

**How it showed.** `Löhne-2027-01` in NFC, in NFD and after a byte order mark paid one file three times.

**Cause.** Every reference hashes the id's bytes, and `pay` only trimmed whitespace.

**Fix.** A new batch needs an id in canonical form (K22). An existing batch keeps its exact id. An id is also refused if the file's journal has attempts under an
equivalent one, or if a sender has the marker of a common equivalent form. Each refusal prints the code points.

The other inputs need no change: references, hashes and account ids accept only ASCII digits, and a row's label is not part of its reference.

**Options.** Normalizing the id would pay the batches of earlier releases again. Accepting only ASCII would refuse ordinary names. Neither was run.

**Tests.** `test_bug_1063_*` in `testing/regressions`.

**Cost** (counted). Unless the genesis has rule version 3, a new batch makes one more lookup, of 1 to 7 markers for each of at most 16 senders.

## Open

The ledger has only hashes of ids. So only its journal reveals an earlier release's batch under a rarer form, such as one with a zero-width space.
Similar letters of different scripts, and upper and lower case, remain different ids.
In each case the file is paid again. The tests `test_bug_1063_*_is_not_paid_again` are expected to fail.
