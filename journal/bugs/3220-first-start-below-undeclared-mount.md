# Bug 3220: a first start below a mount that `/etc/fstab` does not list (open)

It is what remains of [bug 3083](3083-archive-below-absent-mount.md), which a model tester found.

**How it shows.** `archive_store.directory` is itself a mount point, the mount is absent and not in `/etc/fstab`, and the node's catalog is empty. The node archives below the mount point, and prunes.
After the mount, pruned blocks get 503. The node then reports another store and stops pruning. The objects are intact below the mount point, unless that file system is ephemeral: copy them into the mount.

**Cause.** Such a mount point and a new store are both an empty directory, and the node has no record of either.

**Tried.** The check of `/etc/fstab` covers declared mounts. The only other source is the operator, through a marker that every new store would need.
A `directory` inside the mount is such a marker already, and the node never creates it. To require one of every store would stop the configurations that work today.

Refusing a store on the file system of `data_dir` was considered too, and not built. It would stop every such store that works today, and miss a mount point on the root file system beside a separate data disk.

**Test.** `test_first_start_below_a_mount_that_fstab_does_not_list`, an expected failure.
