# Review of the protocol crates

A model that did not write them read every source line of `crates/{types,quorum,registry,consensus,replica}` and
`testing/model-check/src` against `spec/consensus.md` and `spec/formats.md`. It found no violation of S1 to S3.

## Findings

| Finding | Outcome |
|---|---|
| A past proposal cost up to 65 signature checks. Honest peers relay such proposals, so a budget per sender would not bound it | The history keeps each proposal's signing key, so a slot in memory costs at most 2 checks. Other slots share 1,024 former keys per second. Measured for 200 messages: 6,800 checks before; the test allows 1,224 |
| Two proposals signed with different keys are no evidence, but were verified as such against every key, without a limit | The signers are compared first. Measured for 200: 13,000 checks before; the test allows 1,424 |
| Gossiped evidence cost 32 work units for up to 65 checks, and recorded evidence was verified before it was refused | Each former key is charged, and the recorded flag is checked first. Block validity is unchanged; only the error of doubly invalid evidence differs |
| A restarted node reported `live` for 3.5 s during a halt | From catching up until the next block, the finality age is at least the age of the tip's time. See below |
| `advance_round` cloned the round machine | `poll_instruction` takes the machine by value and returns the next one. Borrowing the environment's fields separately was rejected: it needs a view of ten fields to save a copy of under 100 bytes |
| Stage reports were reset only in round 0, which a height can skip after a restart | Reset per height. It affected only timing metrics |
| Anyone can sign for a key of small order, such as the all-zero key | ZIP-215 requires that, and the rules are released. Documented, with `PublicKey::check_usable` for tools |
| The specification omitted the execution timeout, the wait for tip reports, the grace period of C18, catch-up's repeated requests, the cut's order and the text and parameter limits | Added |
| `request_block` and `resume_signing` each did two jobs; the conflict rule for proposals was written twice; three test files each built their own replica | Split and shared |

## The state after a restart

- `syncing` until the first block or the halt timeout: rejected, because it fails the readiness check for up to two block
  intervals, although the node's reads are correct.
- Always using the tip's time: rejected, because the disputed block that ends a halt is as old as the halt.
- Chosen: use the tip's time only for the tip at which the process caught up, and never for genesis. The cost is that a node
  whose clock is seconds ahead, or a network that was stopped as a whole, reports `halted` until its next block. Rejoining (C20)
  still uses only the monotonic clock.

## Signature libraries

Read: single and batch verification in `ed25519-zebra` 5.0.1, and in `commonware-cryptography-curve25519` 2026.10.0 the
documented criteria, the per-signature phase, both point decompressions and the choice of backend. The field arithmetic and the
multiscalar multiplication were not read. All paths require a canonical `s`, accept non-canonical points, hash the received
encodings and multiply by the cofactor. Both batch verifiers use fresh 128-bit coefficients. Commonware refuses an empty batch,
which `verify_with_commonware` handles.

`crates/safety/types/tests/signatures.rs` now also covers mixed-order points, a negative zero for the identity, encodings that are no
point, repeated keys, and two errors that cancel in batches of up to 4,096. It passed with AVX-512 IFMA, and on Commonware's portable
backend under `valgrind --tool=none`, which hides AVX-512. The NEON backend was not run.

## New tests

`crates/protocol/replica/tests/protocol` covers C8, unsigned swaps and rejoins, a stalled or lying peer in catch-up, and the wait for tip
reports. `crates/safety/registry/tests/rules.rs` covers the limit of 64 rotations. The tests of the clock tolerance, both signatures, the stalled
peer, the wait and the limit failed when their rule was disabled in the source.

## Missed by this review

`long-halt` found that a restarted validator with 62% of the stake caught up on answers of under a third, so it never confirmed a
disputed block older than `clock_tolerance_ms` and could propose a fresh one. It now waits for further answers within the grace period of C18.
