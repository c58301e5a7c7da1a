# Bug 201: A retry exits with 1 after a local error, although the order is paid

Found on 04284e4 by a model tester. A missing input file on a standby machine made `group send` and `pay` report a paid order as unpaid.

**Cause.** An error's default exit status was 1, and each call site had to opt out.

**Fix.** For every command about an order, `default_to_unknown` makes 3 the default. Status 1 is set explicitly: from a proved outcome, or
for an order without a reference that was never sent.

**Test.** `test_bug_201_*` in `sdk/python/tests/test_order_outcomes.py`, which failed with the programs and the SDK of 04284e4. So did the
seeded test in that file, which repeats paid and pending orders under local errors, signals and faulty nodes.

**Cost.** `group prepare` and `group sign` now exit with 3 for their refusals.

`pay` gave status 3 only if the journal beside the file had rows, although the ledger is the record of a batch. Every error of `pay --batch-id` now defaults to 3, also for an invalid file. `test_bug_201_local_error_of_pay_is_an_unknown_outcome` got status 1 with the program of 04284e4.

**Every sending path.** That seeded test has 13 paths. `test_order_repeats.py` has 42: it adds the cancels, `--resend`, `group submit`, voids, the issuer's and
members' commands, and the Rust library. It found no new bug. With the commands and nodes of 04284e4 it gets status 1 in 8 repeats of paid orders.
