# Bug 1027: a hung import delays a standing swap

Found by a model tester. 04284e4 has it too.

**How it showed.** After a restart, the primary hung in its import. With `after_ms` 2000, two blocks took 33 to 36 s (measured by the tester).

**Cause.** With fewer cores than twice `threads.executor`, cross-checks wait for the primary's import, which ended only at its timeout.

**Fix.** A node with `replica.standing_swap` imports concurrently, as nodes with more cores do. An ordinary swap stops the old primary, which already ends the wait.
Not tried: a shorter timeout for the wait, which needs an estimate of the import's duration before any has completed.

**Test.** `test_standing_swap_precedes_the_import_timeout` failed without the fix.

**Cost** (not measured). On such a node, the primary's import shares the cores with those of the cross-checks, so the first vote after a restart is later.
