# Bug 953: with one node down, an order from before the retention fails every order of a Rust `send_payments` call

A model tester found it. It is a remaining case of [bug 907](907-one-old-order-blocks-rust-send-payments.md).

**Cause.** The search for a creation time's height fell back to a cached height only once every listed node had refused (K12). With one down it timed out, which failed the whole chunk.

**Fix.** It falls back once every available node has refused, with the function that [bug 903](903-pay-fails-on-pruned-upgraded-chain.md) uses for a past balance.
A shorter timeout with a fallback after any error was rejected by reasoning: on a slow link a recent order would get a bound of 0, which `pay` keeps in its journal.

**Test.** `test_bug_953_*` in `crates/node/api/tests/api/client_creation_time.rs`. It timed out without the fix.

**Cost.** None. The old order's lookup still waits for the node that is down, so in a call of up to 16 orders the others are sent in the last 2 s (K28).

**A node that stalls the search** but answers its probes still failed the call. After half of the timeout, one node's refusal now suffices, and then at once for the call's other creation times.
A slow link alone causes no fallback, and a lower bound is always safe. Such a call takes half of its timeout longer (counted). The second `test_bug_953_*` was an expected failure until then.
