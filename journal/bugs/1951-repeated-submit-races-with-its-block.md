# Bug 1951: a repeated `membership submit` fails while a block records the first

**How it showed** (measured, once in six runs on a busy core). The second submission of one change exited with status 1
and "sequence is 2, expected 3", although the change was staged.

**Cause.** The command read the node's status, found the sequence number unused, and submitted. A block recorded the
earlier submission in between.

**Fix.** After a refusal, the command reads the status again. If the sequence number is now used, it reports the state
of the change, as a later run would.

**Test.** `change_stays_staged_while_the_ready_validators_would_form_no_quorum` reaches this state only intermittently.
