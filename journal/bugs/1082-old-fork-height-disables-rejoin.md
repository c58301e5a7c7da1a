# Bug 1082: long after a resolved fork, disk losses halt the chain and `node rejoin` is refused

**Closed by the [restart manifest](../restart-manifest.md).** After a restart, no setting remains, so a disk loss is an ordinary one.
The text below describes the earlier design, whose rules F5 to F8 and tests are gone.

A model tester found it on f84e0518. It is a regression of 2a480e97, the fix of bug 1030. **It is open.**

**How it shows.** 50 blocks above `resolved_fork_height`, one validator loses its disk while another is down, or two lose their disks. Under a third of the stake is intact, and the chain halts (5 of 5 runs). No data is lost.

**Cause.** F8 applies to every empty start with `resolved_fork_height`, at any height.

**Why it stays.** The node sees the same as in [bug 1030](1030-validators-extend-prefix-of-kept-branch.md): a head above `resolved_fork_height`, which under a third of the stake confirms.
There that head is a prefix of the kept branch, and a vote loses confirmed payments. No block records that the procedure has ended, and the node's own record was on the lost disk.

| Option (by reasoning, no code tried) | Why it was not taken |
|---|---|
| End F8 some heights above `resolved_fork_height` | The kept branch can exceed the abandoned one by any length |
| Accept any head above `trusted_header` | With a header from before the fork, every prefix counts. The open case of bug 1030 is only the prefix that ends at that header |
| Let `node rejoin` override F8 | The fork procedure itself asks for that command |
| Peers state that they saw a new block after the procedure | It needs a new message. They have under a third of the stake, so all may be Byzantine, and a false statement reopens bug 1030 |
| A runbook step that removes `resolved_fork_height` | An abandoned certificate then stops each node that still stores its height (F3) |

**Procedure.** Set `trusted_header` to the current head, as the runbook says under "Validators are missing".

**Test.** `test_bug_1081_1082_*` in `testing/regressions` are expected failures. They also require that the procedure ends the halt.
