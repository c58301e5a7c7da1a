# Bug 3380: request lists time out on a slow link

A model tester found it. The fix of [bug 3041](3041-archive-observer-loses-transactions.md) caused it.

**How it showed** (measured). An archive observer with 400 KB/s had not fetched 18 MB after 180 s. Before that fix it took 116 s.

**Cause.** Up to twelve lists of 1.5 MiB shared the link, with a fixed timeout of 10 s. A timeout discarded the transfer and suspended the peer, and the next list was no shorter.

**Fix.** A list has at most 64 requests at first. A reply or timeout after over 2.5 s lowers that limit in proportion, and a faster reply raises it. A longer timeout would let a stalling peer delay every backfill.
The same case then took 130 s (measured once). Its first four lists still timed out, which suspended one peer.

A first limit of 16 took 135 s, and both 16 and 32 failed the rate test of bug 3041.

**Cost.** Two round trips until a list has its full length.

**Tests.** `test_bug_3380_*` in `request_list.rs` covers the rule. `testing/system/sync/test_backfill_on_slow_link.py` is the tester's case, an extended test.
