# Bug 3083: a node archives and prunes into another store

A model tester found it on c2c08686.

**How it showed.** A node started while the volume of `archive_store.directory` was not mounted. It uploaded below the mount point and pruned, without an error.
After the mount, the pruned block got 503 and `audit` failed.

**Cause.** A store was accepted if its directory or bucket existed. A release read back only its own volume, which it had just written to the wrong store.

**Fix.** AR20. The uploader, the check before the first vote and `node check` require that the store has a list object from the node's catalog.

| Option | Result, by reading |
|---|---|
| A marker object with a random id, recorded in the data directory | Needs a new object, a new local file and an adoption rule for earlier stores. An outdated copy of the store has the marker too |
| Upload everything again to the new store | The pruned blocks are gone from the disk, and a missing mount is temporary |
| **An object of the highest released volume** | Names are hashes, so no format changes. Earlier stores and complete copies pass, and a copy that lacks that volume fails |

A node with an empty catalog has no such object. It refuses an empty directory in a file system that `/etc/fstab` lists and that is not mounted.
The remaining case is [bug 3220](3220-first-start-below-undeclared-mount.md), and the tester's first script is that case.

**Tests.** `test_bug_3083_*` and `test_node_and_its_check_refuse_an_empty_mount_point`.

**Cost.** One `HEAD` request per step of the uploader, so two a second while it is idle (counted). A node whose store has lost both lists of that volume archives nothing until one is restored.
