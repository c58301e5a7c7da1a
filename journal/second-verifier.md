# The second signature verifier

## Problem

Every quorum needs two Ed25519 verifiers that share no curve code, so the slower one limits the rate. With AVX2,
ed25519-zebra takes about 15 µs per signature in a batch, and commonware-cryptography about 17.7 µs. The target was 6.5 µs.
`independent/verifier` was model-written from spec/formats.md, without sight of the first verifier.

## Design

One algorithm is generic over three field representations, each with one element per vector lane.

| Backend | Lanes | Field |
|---|---|---|
| `ifma` | 8 | five limbs of 51 bits |
| `avx512` | 8 | ten limbs of 25.5 bits |
| `avx2` | 4 | ten limbs of 25.5 bits |
| `portable` | | ed25519-zebra |

- Square roots of two vectors are interleaved. Equal keys are decompressed once and form one term.
- Pippenger's method runs with one window per lane. Terms are sorted by digit and added to one running sum, which is
  copied at each bucket boundary. A bucket then costs one addition instead of two, no bucket is gathered or scattered,
  and skewed digits leave no lane idle.
- The random coefficient is drawn as 128 bits of signed digits, so it needs no extra window for a carry.
- The final 256 doublings hold one point's four coordinates in four lanes. A single signature uses the same code, which is
  slower than ed25519-zebra's 31 µs, but keeps that library out of the vector backends.

commonware-cryptography-curve25519 is not used for IFMA, because its public API verifies only messages that it frames itself
with a namespace. The `portable` backend is independent of the first verifier only if that one does not use
curve25519-dalek on the same processor.

## Measurements

`cargo run --release -p qledger-verifier --example benchmark` prints µs per signature, as the minimum of many runs, with
distinct keys and 150-byte messages.
These were measured on one core of a 2.8 GHz Xeon with IFMA while other work loaded the machine. Minima repeat within about 3%,
and a busy sibling hyperthread nearly doubles the AVX2 time. The AVX2 and AVX-512 rows force that backend on this processor.

| Batch size | 1 | 16 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|---|
| `ifma` | 45 | 7.6 | 3.9 | 3.7 | 3.6 |
| `avx512` | 83 | 12.8 | 6.5 | 5.9 | 5.6 |
| `avx2` | 78 | 14.6 | 7.7 | 6.7 | 6.8 |
| `portable` | 31 | 18.9 | 16.1 | 16.5 | 17.1 |

With 16 distinct keys, a batch of 1,024 takes 3.3 µs with AVX2. With distinct keys, the target of 6.5 µs is missed.

Each change, in order, at a batch size of 1,024:

| Change | `avx2` | `ifma` |
|---|---|---|
| First version, with curve25519-dalek's scalars | 8.3 | 4.1 |
| Products are written in place, without `memcpy` | 8.1 | 4.0 |
| Own scalars, summed in 512 bits and reduced once | 7.5 | 3.6 |
| Squaring column by column | 7.5 | |
| One level of Karatsuba on even and odd limbs | 7.1 | |
| Table rows are loaded just before use, and the sort extracts each digit once | 6.8 | 3.6 |
| Four interleaved square roots instead of two | 6.7 | 3.7 |

With two interleaved square roots and without the prefetch of the next table entries, AVX2 took 7.2 µs instead of 6.6 at a batch size of 4,096.

## Failures

None of these gave a measurable gain:

- Inlining the AVX2 squaring into its loop.
- Padding the message here, so that `sha2` compresses two blocks in one call.
- Replacing IFMA's shift in the multiplication by 19 with additions, to relieve the multiplier's port.

IFMA stays well behind the first verifier's 2.3 µs. A fifth of its time is SHA-512, one message at a time. Hashing one message
per lane is the largest remaining gain, and has not been tried.

## Tests

The tests run every backend that the processor supports, so a machine without AVX-512 does not test those two backends.
They failed for each of five injected bugs: a cofactor of 4, a constant coefficient, no range check of `s`, no
curve check, and a missing carry.

## Later changes

The `avx2` and `avx512` backends now multiply five limbs with FMA, and every vector backend hashes one message per lane. [signatures.md](signatures.md#floating-point-products-and-what-16-validators-repeat) has the figures.
