# Bug 511: A stopped process hangs every client with its state directory

A model tester found it on 04284e4.

**How it showed.** After Ctrl-Z on one command, or a fork at the wrong moment, other commands and SDK calls never ended, and `transfer` ignored signals.

**Cause.** A blocking, exclusive `flock` was held across two syncs. `run_async` then waited for the blocked thread.

**Fix.** Readers take no lock. A writer deletes the other writers' temporary files, compares the head, and renames its own (K2), so a suspended writer's rename fails. Release c2c08686 also took a shared `flock`, which only excluded the releases before it. Rule version 4 stops their clients, so it is deleted. `run_async` does not wait for blocking tasks.

**Options.** None of these was built. Polling the exclusive lock ends the hang, but every call then fails while the holder is stopped. Taking the lock over lets a resumed process of an earlier release lower the head. One file per height is invisible to earlier releases.

**Cost.** Processes that reach one height together each sync a temporary file, and all but one discard it. Rust waits at least 5 s for its state, whatever the timeout.

**Test.** `testing/system/clients/test_state_directory_lock.py`, and `bug_511_*` in `test_sdk_state.py` and `client_state.rs`.
