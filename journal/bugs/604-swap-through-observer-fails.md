# Bug 604: `swap` through an observer reports a failure although it took effect

Found by an independent model tester.

**How it showed.** In a halt the command waited 30 s, printed "Swapped 0 of 1" and exited with 1.

**Cause.** The only confirmation was a declaration in a vote, as seen by one node. An observer gets no votes, and in some halts a validator signs none.

**Fix.** A validator announces its swap in its status, also to observers (SW5). The command asks every listed node, and exits with 3 if none confirms the swap.

**Test.** `test_swap_through_an_observer_reports_its_effect` fails on 04284e4.

**Cost.** One byte per status message, and at most 17 with a swap state (calculated). The mesh protocol had already changed since 04284e4.
