# The quorum rule

## Problem

With stake split 62/20/11/7 over implementations A to D, an ordinary two-thirds rule lets A's bug and 5% of
Byzantine stake finalize a wrong root. The rule must stop that, and still finalize with any one of B, C or D away.

## Options

The figures come from an exhaustive search in whole percent, with A faulty. The two rows marked * are reproduced
with the production rule by `crates/safety/quorum/tests/rule.rs`; the others come from the design's model of the same search.

| Rule | Wrong root | Fork | Halt | Live triples |
|---|---|---|---|---|
| Q1 | 5% | 0% | 34% | 3 of 3 |
| Q1, any voter from 3 implementations | 5% | 0% | 18% | 3 of 3 |
| Q1, Q2 at one half | 10% | 1% | 10% | 3 of 3 |
| Q1, Q2 | 13% | 3% | 7% | 3 of 3 |
| Q1, Q2, Q3 without cross-checks | 34% | 30% | 5% | 0 of 3 |
| **Q1, Q2, Q3** * | **34%** | **3%** | **7%** | **3 of 3** |
| Q1, Q3, 94% of all 4 implementations * | 37% | 36% | 1% | 0 of 3 |

- "Any voter from three implementations" is the obvious reading, and is no safer than no rule.
- Q2 at one half stalls less (0.1% against 4.3% of 4,000 simulated trials with 12 of 60 operators down), but leaves no
  margin when a whole implementation double-signs. A fork costs more than a stall.
- Q3 alone needs all four implementations online. Cross-checks restore liveness without weakening it.
- The last row is available through genesis parameters.

## Where the implementation label comes from

A label claimed in the vote lets a faulty client relabel itself. A label changed only on chain cannot change in a
halt. A declaration inside the block can leave validators locked on a block that lacks it. So operators sign
declarations and votes carry them. An implementation with no stake once passed Q2, since 0 is two thirds of 0; hence
the 2% floor.

## Wrong guesses while building

- The first cross-check plan asked whether losing *any* other implementation breaks Q3. Losing A does, for everyone, so
  B, C and D each kept a useless second executor. The plan's test caught it. Only losses that leave Q1 intact count.
- `qledger quorum analyze` was first going to search, like the tests. A closed form over pairs of agreeing sets gives the
  same figures on all seven tested splits and policies, and does not depend on the size of the stakes.
