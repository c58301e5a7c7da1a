# Changed fault tests: swaps, CPU shares and expired orders

| Test | Change | Reason |
|---|---|---|
| `test_swap_and_silence_of_a_small_validator_cause_no_halt`, an expected failure | Now `test_two_agreeing_implementations_finalize_nothing_until_*`: the same steps, then no block until the validator returns | It expected finality with two agreeing implementations, which P4 forbids |
| `test_simultaneous_swaps_leave_a_quorum` without keys | No expected failure | Fixed |
| `test_executor_cpu_share.py` | No expected failure. It is skipped where autogroup is inactive, as in a container | Its nodes share one control group, so it tests the sessions |
| The simulator's clients | An order needs no receipt if it was created within one lifetime of the floor that an upgrade or a restart set, and a step within V41's documented bound passes it | See below |

## Seeds 100000553 and 100000758

Both had shifted, and passed at 61fe9b97, so they were not traced. The family `clock_jump_after_the_upgrade_*` reproduces the reported cause. An upgrade sets the floor just above the current time, and the next orders are created at or near that floor. After a clock jump the floor's target is an hour ahead,
so it starts to move at once, and passes them. That follows V35 and V41, and a real client gets a proof of absence. The simulated client was wrong, and so was the fault model's sentence that a jump expires no backlog.
An order with a full lifetime above the floor, or one that a larger step passes, still needs a receipt.
