# Leads and small reports about the clients

Model testers listed these on 04284e4, most from reading. Each that could misstate a payment was compared with the current code. "Read" means that no test aims at it.

| Lead | Result |
|---|---|
| The SDK returns an earlier result before the head is stored | `_record_first_result` and `_find_first_results` store it before they close a tracker. Read |
| An earlier rejection lowers the statement's start, and no new read follows | A read now counts only for its start height (`Lookup._completed_reads`). Read |
| An iterator from before a `fork` uses the parent's connections | It fails at once: `test_stream_from_before_fork_fails_at_once` |
| A forked child keeps the state's lock | `test_forked_child_does_not_keep_the_state_lock` |
| A sender that a later run adds sends no marker | Bug 108 |
| A correction by d329190 cancels nothing | Bug 111 |
| One missing body, or one caller's key, fails a whole chunk | Bug 221 |
| An unknown row leaves a paid row `rejected` | Bug 208 |
| Expired bytes or groups are reported as unpaid while another signing can settle | Bugs 211 and 212. A unique body is never `Expired` |
| A group's legs are read at different heights, also after HTTP 413 | Bug 203. `decide_group` reads them from one block |
| Damaged bytes are `expired`; a stale freeze flag is restored; `103 Early Hints` swaps denials | Bugs 213, 115 and 113 |
| A slow proof stalls a lookup; the lock blocks; the header cache evicts; a trusted header is pruned | Bugs 516, 511, 517 and 521 |
| With 17 listed nodes, an old order is never signed | Bug 114 |
| `group send` with one changed sender says "All 2 legs were rejected" | `decide_group` gives every leg a mismatch (bug 203) |
| A file of another sender closes the rows of a linked journal | `file_of_another_sender_does_not_close_the_rows_of_a_linked_journal` |
| A wrong `--total` or a missing file exits with 1 | Bug 201 |
| A repeated `rotate-key` says "now has key" after a later rotation | It says so only if the proved account has that key. Read |
| `statement --after-entry` above the count is empty; `transfer --json` prints nothing for a cancel | Bug 883 |
| `sign_transactions` returns fewer transactions than actions | It returns one for each requested action. Read |
| `StateError` and `ConflictError` become `OutcomeUnknown` | True and safe. The SDK's README says so |
| A paid order's HTTP retry with an old bound gets `expiry_too_far` | A refusal decides no order. Both libraries look the result up after one (K18), and docs/reference/api.md permits a replacement only after a rejection or cancel. Read |
| The guide asks for a new reference after status 1, but for the same one after an expired group | An expired group exits with 3 (bug 211) |
