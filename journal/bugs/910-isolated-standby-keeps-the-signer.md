# Bug 910: a standby that reaches no validator keeps the signer

**Resolved by the [spare](../spare-as-observer.md).** The signer serves the assigned node. The timer moves it from a node that reaches no quorum only to one that does (G16). The rest describes the standby of c2c08686.

A model tester found it in a random fault run. It is also in 04284e4. The primary restarted, and an isolated standby took the signer.
The primary was then refused as busy, and the chain halted until the standby was stopped.

**Cause.** The signer served a node for as long as it sent heartbeats.

**Fix.** A heartbeat says whether the node has a session with a validator. After 10 s without one, another node may replace it, exactly as after silence.

| Option | Result |
|---|---|
| The node releases the signer by itself | Interrupts a node that has no standby |
| Count a node as isolated below a third of the stake | Moves the signer back and forth during other validators' outage, and a swap does not follow it (bug 861) |

**Test.** `testing/regressions/test_bug_910_*`.

**Cost.** While two nodes of one signer both reach no validator, they alternate every 10 s. The unreleased signer protocol changed.

**Limits.** A node that reaches some validator but cannot vote keeps the signer. During the 10 s, the standby's status may blame its signer's record.

**Revised.** This rule caused [bug 925](925-mesh-outage-moves-signers-to-standbys.md), whose fix narrows it and ends the alternation.
That reopened the case of an isolated standby that connects first after the signer's start.
With the fix of bug 933, peers find a standby, so any node may now replace one that has reached no validator within 10 s of its admission.
Two nodes that start before all their peers alternate, and the standby can end with the signer.

**Open.** A node that has reached some validator keeps the signer. Requiring a supermajority was rejected by argument: after every coordinated restart, about half of the early validators would run on their standbys.
Returning the signer to the node that last reached a quorum (a7cdec08) caused [bug 1091](1091-partitioned-primary-reclaims-signer.md), and was reverted.
The expected-failure tests also keep the peers from dialing the standby.
