# Bug 1127: in an archive outage, one lagging listed node fails the calls of idle and new clients

A model tester found it. It is a remaining case of [bug 1107](1107-archive-outage-blocks-idle-client.md), and so a regression from the fix of bug 1085. The commands of 04284e4 do not have it.

**How it shows** (measured). One of four listed nodes is partitioned from the validators, shortly after the client's stored head. The others archive that height, and their store is then unmounted.
`balance`, `transfer` and the SDK's `get_account` time out, also when repeated (O61). With a new state directory the reads succeed, but `transfer` still fails. All succeed after the remount.

**Cause** (by reading). K3 skips a height only if every node that answered the survey reports the outage. The lagging node answers the survey, but reports no outage, and lacks the highest header's parent.
So no node can complete the comparison. A new client compares the lagging node's own height, which is archived too.

**Fix.** The rule of [bug 1108](1108-one-pruned-node-hides-fork.md) replaces that condition. Every node is asked once, and a head that none serves is compared in later surveys.

**Cost** (counted). In an outage, each survey can wait 2 s for the lagging node to refuse the parent's height.

**Test.** `testing/system/light_client/test_read_with_lagging_node_in_store_outage.py`. Proxies give the outage's answer.
