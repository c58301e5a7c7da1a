# Bug 520: One listed node whose DNS lookup times out delays every command's exit

A model tester found it on 04284e4.

**How it showed.** `transfer --timeout 5` printed its receipt at once, and exited after 20 s.

**Cause.** Names were resolved on the runtime's blocking threads, for which its shutdown waits.

**Fix.** The library resolves each node's name on one detached thread, which concurrent connection attempts share. That also covers `pay` and other programs' runtimes.

**Cost.** One thread start per lookup.

**Test.** `testing/system/clients/test_exit_with_pending_dns_lookup.py` (extended, because it needs namespaces).
Its commands pass without the resolver, because `run_async` also omits the wait for blocking tasks. So it also runs `library-caller`, which drops its runtime.
Without both changes, each program took 20 s (measured).
