# Bug 401: A replaced primary confirms stale reads

Found by an independent model tester.

**How it showed.** After a partition made a remote signer serve the standby, the old primary and a lagging validator answered a linearizable read with a balance from before a confirmed transfer.

**Cause.** The read bound came from the signer's cached status, which only a failed consensus request cleared.

**Fix.** Rule L4: with a remote signer, a bound is sent and a barrier succeeds only after the signer has answered a later request on the same connection. A reset refuses the barriers that
have started. An idle node polls its signer, so readiness follows too.

Options, compared by reasoning only: a lease needs no round trip, but rests on a clock that a suspended machine stops, and the signer would have to honour it across its own restart.
Polling a local signer too would make every read wait behind the record's sync, although its directory lock excludes a second node.

**Test.** `test_bug_401_replaced_primary_confirms_no_stale_read` fails on 04284e4. `test_bug_401_only_a_later_response_confirms_the_status` checks the order of the new confirmation.

**Cost.** With a remote signer, up to two more round trips to a signer per linearizable read (not measured), and such reads are refused while the signer is down. None with a local signer. The signer's wire version is 3.
