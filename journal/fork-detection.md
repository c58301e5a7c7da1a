# Fork detection

Nodes on two finalized branches connected, refused each other's blocks, and raised no alarm. [spec/forks.md](../spec/forks.md) has the rules.

| Option | Outcome |
|---|---|
| Check only the certificates that arrive anyway | Nodes at different heights never exchange one for a common height |
| Send the tip's certificate on each connection | 22 KB to each of 319 peers at every start (calculated). The height and value take 138 bytes |
| Verify under the current membership | After a stake change, one validator's honest precommit from a failed round could count as a quorum |
| Accept any certificate that is valid at its height | Leaked former keys could stop the whole network |
| Compare only at the lower tip | Fails once the branches have different memberships, hence the bisection: at most 28 messages for a million heights, in the test |
| Exit the process | The metric disappears, and the supervisor restarts it in a loop |

Deleting `fork.json` is no way to resume: anyone who holds the other certificate could stop the network again. Hence `resolved_fork_height`.

The [restart manifest](restart-manifest.md) has since replaced `resolved_fork_height` and the procedure around it.
