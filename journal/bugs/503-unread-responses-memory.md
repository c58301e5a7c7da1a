# Bug 503: Unread responses exhaust the memory

Found by an independent model tester.

**How it showed.** Two connections of one member made a node hold 3 GiB of responses just under 512 KiB each.

**Cause.** Only larger responses counted against `max_response_bytes`, and open requests had no limit for the node.

**Fix.** Every response over 4 KiB counts until it is written, in both HTTP versions. Open requests have a limit for the node. Each member's first 512 KiB and 256 requests are outside the node's limits, so that others cannot exclude it.

**Test.** `test_bug_503_unread_response_of_medium_size_is_counted` runs in CI. The extended test in `testing/system/limits/test_unread_response_memory.py` fails on 04284e4.

**Cost.** A member that fills its share with unread responses gets `overloaded` for any further one over 4 KiB.
