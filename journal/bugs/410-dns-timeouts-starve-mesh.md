# Bug 410: one operator's DNS timeouts starve the mesh

A model tester found it on 04284e4. With 16 names that timed out, a healthy validator needed 28 s to reconnect, and another fetched no block.

**Cause.** Every dial and every request connection waited for one of four lookup permits.

**Fix.** Each name keeps its last addresses, has at most one lookup, and is dialed after 0.1 s without it. Slow names have their own permits (N24). A request also tries the inbound session's source (N25). A failed lookup is logged as a warning. Each address of a name is tried until one proves the key. An asynchronous resolver library was rejected, because it would ignore `nsswitch.conf`.

**Test.** `test_bug_410_*` in `crates/node/network` and `testing/system/consensus/test_mesh_with_dns_timeouts.py`.

**Cost.** Up to 40 lookup threads. At a start, every 32 names that time out delay the first lookup of later names by one resolver timeout; those peers still connect by their own dials.
