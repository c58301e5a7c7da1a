# Standing swaps

**Problem.** A node must hold its operator's permission in advance. If that were an ordinary declaration, a Byzantine 62% could
relabel itself as three implementations and defeat S3.

| Encoding | Result |
|---|---|
| A flag in `Declaration` | Changes stored votes and certificates |
| Another signature label | The rule is evaluated before signatures, in one batch, and could not tell the two kinds apart |
| Sequence 0 (chosen) | Signed, visible without cryptography, and refused by the registry and by old verifiers |

| After the halt | Result |
|---|---|
| Record the swap on chain with its certificate | A Byzantine implementation can join any healthy certificate of the other three. It would then hold most of each of them, and S3 would fail at the next height |
| Never record it (chosen) | Each standing vote adds 75 bytes and one signature check until the operator acts. The halt margin is a third of the smallest implementation, 2.3% (calculated) |

A standing vote counts for no more than a plain vote that attests the same set, so it needs no revocation.
`crates/safety/quorum/tests/standing.rs` checks that on all 46,656 assignments of six validators.

A crash proves nothing about an executor. Abandoning it for ever would leave the chain dependent on all three others, so the
old primary returns once it agrees again. The cost is one more timeout for each later block on which it crashes.

**A wrong guess.** The first version compared the registered executor with the primary before any swap, when they are the same
process, so no swap began while it had a result. 500 random seeds did not show that, because a halt is safe. A test that counts blocks finalized on standing votes did.

## The first difference

Bisecting the block, as `qledger dispute` does, needs two more copies of the state during a halt. A node instead asks its
disagreeing cross-check for outputs, once per height, and compares receipts and changed accounts. That costs one execution and no
import. It finds nothing on a node without a cross-check, or after a crash; `qledger dispute` covers those.
