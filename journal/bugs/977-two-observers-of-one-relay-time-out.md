# Bug 977: two observers of one relaying validator refuse half of their reads

A model tester found it. No answer is wrong.

**How it showed.** Only one validator listed two observers. With consecutive reads without `min_height` at both, 10 of 20 got 503 after 2 s (measured). With reads at one of them, none of 10 did.

**Cause** (by reading). A validator relayed one nonce per second (L7), so it served each of two observers at intervals of slightly over 2 s. A read barrier times out after 2 s.

**Fix** (L7). The interval of one second applies to each observer. A timer sends the relays at least 125 ms apart, and only for observers that have asked again.

**Options** (by reasoning).
- Several relays at once fail, because a validator ignores a peer's query while it signs for the previous one.
- A shorter common interval makes a single observer cost eight times as many signatures.
- One statement for all observers' nonces would have no limit, but needs a new message.

**Limit** (counted). Above eight reading observers of one validator, each waits longer, and from about 16 their reads time out.

**Tests.** `testing/system/observers/test_two_observers_of_one_relay.py` had 11 refusals in 20 reads without the fix. `crates/protocol/replica/src/recovery/tests.rs` checks the rates.

**Cost** (counted). Every validator signs once per second for each such observer that is reading, up to eight times per relaying validator instead of once.
