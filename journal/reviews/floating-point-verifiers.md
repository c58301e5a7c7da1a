# Review of the floating-point field arithmetic

A model reviewer who wrote neither verifier checked 45639ecd against 794929cc. **It found no wrong verdict, and the stated bounds hold.**
It found one gap in the tests, and measured the dependence on the rounding mode.

## Bounds (derived)

Let U = 2^-51 and H = 2^50. An operand's limb is the `f64` nU. Rounding is to nearest.

1. **Carry.** For a limb w < 2^62 - H, the sum w + 2^62 + H has bit 62 set and bit 63 clear. The carry c is at most 384 in the first verifier (w < 3 * 2^58), and 1,034 in the second (magnitude 8).
   The masked limb plus 19 (2^11 + c) stays in [2, 4), so subtracting the offset is exact. Hence -H <= n < H + 19c < H + 2^15.
2. **One product.** |ab| < 0.2501, or 0.5001 if doubled. So h = fma(a, b, 3) is in [2, 4], where the spacing is U, and (3 + 3U) - h is exact.
   The remainder r is a multiple of U^2 with |r| <= U / 2. So 3U + r is in [2U, 4U], where the spacing is U^2, and the second FMA is exact.
3. **Two products (first verifier only).** A pair sums to less than 0.751, so h stays in [2, 4]. Two remainders give 3U ± U, which is exact **with no margin**: both ends are reached.
   At 4U the exponent changes, but the bits still count units.
4. **Columns.** A product adds at most H to its column, and H / 2 + 2^15 to the next. With 19 times the upper column, columns 0 to 4 are within ±124.5, 97.5, 70.5, 43.5 and 16.5 H, plus less than 2^22.
   A limb of 64p is at least 128 H - 1,216. So a product's limbs are from 3.5 H to 252.5 H, below 2^58 = 256 H. A square has no more remainders. The offsets cancel modulo 2^64.
5. **Formulas of the first verifier.** The types allow one sum or difference of terms before a carry. A limb of 256p is at least 2^59 - 4,864, so a difference is in (0, 3 * 2^58).
   A factor plus p has limbs from H - 19 to 3H + 2^15. No record of factors is read as terms, or the reverse.
6. **Formulas of the second verifier.** Magnitude 1 is 1.01 * 2^58, and every subtrahend has it. A multiplication receives at most magnitude 3 in `point.rs` and 4 in `Accumulator::add_lane`; 8 is allowed.
   `reduce` receives at most 5, in a doubling, and 63 would fit. A batch of 8,192 has at most 16,385 points, within the 15-bit index, and its scalar sums are below 2^394.

## Tests (measured, release build, Intel with IFMA)

| Test | Size | Mismatches |
|---|---|---|
| Field operations against big integers, with rounding ties and extreme limbs | 3,000,000 pairs on each of the 3 floating-point backends. Each reached 3.5 H and 252.5 H | 0 |
| The second SHA-512 against `sha2`: lengths 0 to 2,100 in every lane among random lengths, all pairs below 330, and 2 MiB | 701,386 digests | 0 |
| Decompression of y with extreme limbs, against dalek and the curve equation | 20,000 encodings | 0 |
| Against zebra: non-canonical, small-order and mixed-order points, and s + L | 11,225 batches | 0 |
| Sizes 1 to 300; one bad signature at every index of sizes 1 to 70, 127 to 129, 256 and 257; errors that cancel | 3,750 batches | 0 |
| 11 sizes from 511 to 16,385, with a bad signature at the ends and around the splits | 264 batches | 0 |

The batches ran on all five vector backends, and those of up to 40 signatures also on both portable ones.

## Environment (measured)

- Flush-to-zero and denormals-are-zero change nothing. Only the inexact flag is raised, and unmasking the other exceptions is harmless.
- **Directed rounding rejects valid signatures.** The first verifier's AVX2 backend rejected 100 of 100 valid batches in all three directed modes. The second's two floating-point backends did so when rounding up, and none in the other modes, though step 4 no longer holds there.
  No invalid batch passed. The project never sets the mode, and Rust requires the default. A PKCS #11 module is foreign code that could set it; that was not tested.
- The verifiers' only floating-point arithmetic instructions in the binary are FMA, addition and subtraction. There is no multiplication to contract.
- With FMA, AVX2, BMI2, AVX-512 or IFMA hidden from `cpuid`, only supported backends were listed, and their verdicts were right. The AVX2 backends also pass under Valgrind, which has no AVX-512.
- Other architectures compile only the portable backends (read, not built). No AMD processor was tested.

## Are the two `field/tests.rs` as strict as before?

**Yes.** No assertion was removed or weakened, and the bounds are those that the new formats state.

- First: it now also checks that a factor is an exact integer. Portable and IFMA keep their bounds, but lanes with every word at the upper bound fell from a half of the samples to a fifth.
- Second: 2,000 iterations instead of 500 more than make up for one mixed lane fewer. The input of `reduce` grew to almost 2^64. The 1024p in an expected value only keeps it positive.

**But neither reaches the new worst case,** in which all products of a column are rounding ties of one sign. The reviewer replaced 64p by smaller multiples, of which 63p is the least correct one:

| Multiple of p | 40 | 44 | 52 | 56 | 60 | 62 |
|---|---|---|---|---|---|---|
| First field test: failures in 10 runs | 10 | 10 | 10 | 4 | 3 | 2 |
| Second field test | fails | passes | passes | passes | passes | passes |

With 52p, 56p and 60p, all 18 unit tests of the second verifier passed. Limbs that are all H - 2^25, multiplied by the same and by their negation, reach both bounds.
A test of these two products fails for 62p and for 68p in both verifiers, and passes on the unchanged code.
