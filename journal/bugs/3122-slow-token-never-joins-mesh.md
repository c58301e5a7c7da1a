# Bug 3122: a validator with a slow token or a distant signer never joins a large mesh

A model tester found it on c2c08686. It breaks C8 and M9.

**How it showed** (measured, also on version 4). Three of 32 validators had tokens that take 140 ms per signature. 120 s after their restart they did not vote, and the chain was halted.

**Cause.** rustls requests a handshake's signature from within a poll, so each one blocked an I/O thread, and nothing limited how many waited for the key.
Once that queue exceeded the 5 s timeout, the key signed only for peers that had left, and the blocked threads starved the open sessions. A remote signer's key took the same path.

**Fix** (N29, `crates/node/network/src/signing_queue.rs`). If the key may block, a handshake is polled on a blocking thread, under one permit, until it has signed. A handshake that times out in the queue signs nothing.
The node's own bulk dials are first, because a session closes without its bulk connection, and then its other dials. The newest of each class is first. A hung key holds one thread, and a vote waits for one handshake at most.

| Option | Result |
|---|---|
| The queue above | The three validators voted 23 s after their restart, on four overloaded cores (measured, one run) |
| A FIFO queue | Not built. Under overload each handshake signs just before its timeout |
| Newest first, without classes | Not built. With 320 validators, 128 handshakes arrive per second and 7 sign, so few bulk connections would attach within their 10 s (computed) |
| A TLS key that the validator key certifies once | Not built. It needs one signature in total, but changes the wire format, and a node that has lost its signer could still prove the key |

**Tests.** `test_bug_3122_*` in `crates/node/network`: the key is never called on the I/O thread nor twice at once, and the order of the queue.

**Cost.** None for a key file. A join still takes two signatures per peer, so at least 90 s for 320 validators at 140 ms (extrapolated). Neither that size nor a distant signer was run.
