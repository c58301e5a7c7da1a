# The exhaustive model check

The production `Ballot` and `RoundMachine` hold clocks and signatures, so their states do not collapse. The model keeps
only what safety depends on (votes, locks, swaps) and calls the production quorum function. Modelling message delivery was
unnecessary: the rule is monotone, so a quorum in any subset of the votes is a quorum in all of them.

Measured, two blocks and a right and a wrong result each, implementation A faulty:

| Network | Byzantine | Rounds | States | Outcome |
|---|---|---|---|---|
| 62/20/11/7, A may swap | any two of B, C, D | 3 | 78,078 each | safe |
| the same | B | 3 | 2,083,258 | safe |
| 31+31/20/11/7, A may swap | half of A | 2 | 1,306,546 | safe |
| 62/20/11/7, no swap | all of A | 3 | 574,797 | safe |
| the same, Q2 dropped | all of A | 3 | | fork found |
| 62/20/11/7, Q3 dropped | C and D | 3 | | wrong result found |
| 62/20/11/7, locks ignored | C and D | 3 | | fork found |

It checks safety only. Liveness, restarts and lanes are left to the simulator.
