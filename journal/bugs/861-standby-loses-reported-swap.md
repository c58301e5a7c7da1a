# Bug 861: a swap is reported although a standby then votes without it

**Resolved by the [spare](../spare-as-observer.md).** A swap takes effect only once the signer has synced it (SW7), so no node holds one that the next lacks. Without a signer it is refused or expires, which is in the fault model. The rest describes the standby of c2c08686.

A model tester found it in the fix of bug 602. `swap` exited with 0 while the signer was down. The standby then got the signer and kept the faulty executor, and the repeated command claimed that the validator already ran the target.

**Cause.** A node listed its own swap before its signer had it. Without the signer it reaches no peer, so nobody else could learn it.

**Fix.** A node's status lists its own swap only once the signer has synced it. `swap` waits for that, through the socket as through the API, and otherwise exits with 3 and names the standby.
The first fix missed that a node stays in the mesh for 4 s without its signer, and announced the swap there: through a peer's API, `swap` still exited with 0.
The announcement now waits for the signer too.
The node still keeps the swap, and hands it over when it gets the signer. Passing it through a signer that serves another node was rejected, because that signer may be down too.

**Test.** `test_bug_861_*` in `testing/regressions`, through the socket and through the API.

**Cost.** `swap --config` waits for one sync of the signer, or 10 s without one. Until the signer has the swap, the node refuses one to another target.

**Open.** After status 3 the operator repeats the swap for the standby. A node without its signer has no mesh session, and no connection to its standby, so it can store the swap
only on its own disk. Refusing the swap instead would need the same repetition. If that node stops before the signer returns, no running process has the swap, so no fix
can deliver it. Status 3 says that, and since [bug 927](927-unconfirmed-swap-replaces-confirmed.md) the stored copy cannot undo the repeated swap.
