# Bug 703: A small validator swaps, falls silent and halts the chain

**The pause of a rotation is gone in version 4:** it [stays staged](../staged-changes.md) until the new key is ready. **The swaps are closed:** a file of `swap sign` also holds the signed swap back, so `swap --declaration` reverts a conflict as a command with the key does. A swap for every other implementation would need no `--from`, but would let the file's holder choose any. The halt after a swap and silence, and a conflict that no running command sees outside a halt, are in the [fault model](../../docs/concepts/fault-model.md#what-it-takes-to-break-the-ledger). The tests are in `testing/system/governance`. The rest of this file describes c2c08686.

**Open in part.** Found by model reviewers and a model tester.

**How it showed.** A validator with 5.6% of the stake swapped from `tree` to `paged`, and stopped. Finality halted, although the manual stated 6%, and the report advised only restarting that validator.

**Cause.** A recorded swap adds the stake to its target, whose other validators then hold under two thirds of it (Q2).

**Done.** `swap` prints the margin before and after. The halt report names an operator whose swap ends the halt, and says so if swaps have left no possible quorum. Validators announce a swap at once (SW5), so two swaps escape the command's check only if each is sent before the other's check. The fault model states the figure. A rotation to a key that nobody holds, which no operator could undo, is refused (bug 704).

`swap` no longer assumes that the swapped validator votes. It counts one that does not vote only if that validator announces `needs_only_swap` (SW5), which costs
one byte in `Status`. Such a refusal comes after 10 s, in which the validator may catch up. `membership rotate` and `submit` check whether the ready nodes keep a
quorum, and otherwise name the pause and how to avoid it.

Outside a halt, `swap` repeats its check until a block has recorded the swap, for at most 5 s, and swaps back if no quorum remains. Each command announces before it
reads, so one of two sees both, and both may revert. That wait is the cost (not measured). The key is opened once, because it may be a pipe. A node cannot revert by itself: that needs its operator's signature (C24).

**Open.** Simultaneous swaps whose commands cannot revert: with `--declaration`, from a contradicted implementation, in a halt, after an interrupt, or if an announcement takes over 5 s.
The pause of a rotation, which is announced but not refused. The halt itself: after the swap, the validator holds over a third of one of three implementations. Its silence cannot be told
from a partition, so finalizing without it means finalizing with two agreeing implementations, which P4 forbids.

**Options.** None was built. A refusal in the command stops no Byzantine operator, and would refuse the runbook's swap away from a faulty minority, which also lowers the margin. Leaving a silent validator out of its target's stake changes Q2, and two nodes could then count one certificate differently. A block rule against such declarations needs a new consensus version, and cannot tell a recovery from an attack. Refusing a rotation while the quorum needs that validator would keep a stolen key in use, and the 62% validator could never rotate.

**Test.** `test_bug_703_report_names_a_swap_that_ends_the_halt` fails on 04284e4. `test_bug_703_swap_and_silence_of_a_small_validator_cause_no_halt` is an expected failure. The file's other tests cover a swapped validator that cannot vote, and the rotation. `test_bug_703_*_is_reverted_*` halt without the second check.
