# Bug 512: One paused node exhausts a Python gateway's file descriptors

A model tester found it on 04284e4.

**How it showed.** With one node paused, over 1,040 threads each held a socket, and 60% of the calls failed.

**Cause.** A request kept its thread and socket for `request_timeout_s` after its call had ended.

**Fix.** A request checks every 250 ms whether its call has ended, and so does a thread that waits for another's request. Connection attempts, which cannot be cancelled, are limited to 32 per node.

**Options.** Shutting the socket down from the calling thread races with the reuse of its descriptor. A limit on open requests lets long polls block reads. Neither was built.

**Cost.** A copy that loses its race by over 250 ms loses its connection.

**Test.** `testing/system/clients/test_descriptors_with_paused_node.py`, and `test_bug_512_*` in `test_sdk_connections.py`. The former needs a high call rate, and passed without the fix on a loaded machine.
