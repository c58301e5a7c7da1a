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

## Case and similar letters

`Payroll-01` and `payroll-01` with a Cyrillic `a` each paid the file of `payroll-01` again, with this release alone.

**Fix.** Before its first marker, a batch consumes the marker reference of each folded form of its id (K22), so consensus admits one of several equivalent ids, also in a race.
The comparison with journals uses the same forms, and the lookup for earlier releases adds three common cases. The prototypes are those of the `unicode-security` crate.

| Option, compared by reasoning | Result |
|---|---|
| Compare only journals | Misses another machine |
| Look up common cases | Misses other cases, similar letters and races |
| Refuse new ids that are not lower-case ASCII | Breaks programs that follow the earlier documents |
| A new marker for the whole UTS #39 skeleton | One more marker for every batch. With case folding, `run-i`, `run-l` and `run-1` are one id |
| Include the file's digest in that marker's reference | An edited file pays its unchanged rows again |
| **Consume the marker reference of the folded form** | Chosen. A lower-case ASCII id needs no new marker, and an earlier release's batch under it is found |

**Cost** (counted). A new batch with another id takes one more lookup, one more block, and one or two more markers for each sender. One sender can no longer have two new batches whose ids differ only in case.
Unless the genesis has rule version 3, the lookup for earlier releases has up to three more markers for each of 16 senders.

## Open

An earlier release sends no id marker, and the ledger has only the hash of its id. So only its journal reveals its batch under a form that no lookup covers, such as one with a zero-width space.
Such characters can be inserted anywhere, so no list of lookups is complete. `test_bug_1063_earlier_batch_with_a_zero_width_space_is_not_paid_again` is expected to fail.
An earlier release also reads only the marker of its own id, so an id marker stops it only under the folded form.

## Closed by rule version 4

Row ids and batch records replaced the mechanism, and consensus skips every body of an earlier client. See [payment-files.md](../payment-files.md#row-ids-and-batch-records).
