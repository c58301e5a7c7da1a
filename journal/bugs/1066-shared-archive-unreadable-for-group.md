# Bug 1066: `chmod 2750` does not let an auditor read the archive directory

A model tester found it in the fix of bug 917.

**How it showed** (measured). `audit` by a member of the store's group failed with "Permission denied" if the node's user was not in that group,
or under a seccomp filter with the `chmod` rules of the unit's `RestrictSUIDSGID=yes` (2 of 2 runs each).

**Cause.** The node's umask is 077, so it called `chmod` on each new directory. Linux then clears the set-group-ID bit for a user outside the group, and the filter refuses the call.

**Fix.** A thread with its own umask (`unshare(CLONE_FS)`) creates the directories with their final mode. Where that call is denied, the `chmod` remains, and the user must be in the group.
The manual also names `ReadWritePaths=`. systemd itself was not run.

**Options** (by reading). Changing the process's umask would expose the files that other threads create. A default ACL depends on the file system.

**Test.** `testing/system/archive/test_store_group_permissions.py` (extended, needs root) covers the first case, and failed without the fix.

**Cost** (counted). One `stat` for each object, and in a shared store one short thread for each object that needs a new directory.
