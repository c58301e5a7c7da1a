# Bug 814: On a 25 Mbit/s link, hedged copies of its own downloads make `cutoff balances` fail

A model tester found it on 04284e4.

**How it showed.** With 1,000,000 accounts and four nodes, the command failed after 62 s and 194 MB. With one node it took 16 s and 49 MB.

**Cause.** A download was hedged after 3 s, and failed after 10 s, although its bytes arrived.

**Fix.** In both libraries, arriving bytes extend a request's timeout (K27), and a download is not hedged while its node sends over 128 KiB/s (K10).

**Options.** Hedging only after silence would let one node hold a download until the timeout.

**Cost.** A faulty node that sends useless bytes delays a download by half of the call's timeout instead of 3 s.

**Test.** `testing/system/clients/test_cutoff_over_slow_link.py`, and `test_bug_814_*` in `test_sdk_connections.py`.
