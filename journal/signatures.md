# Verifying signatures in vector lanes

## Problem

Without AVX-512 IFMA, which none of 17 sampled machines had, `ed25519-zebra` took 17.7 of the 28 µs of a transfer. Half of that is the two
square roots that decompress `A` and `R`, which it computes one at a time. The goal was 7 µs.

No library that we found does better with AVX2. commonware falls back to scalar code (15.6 to 26.7 µs), `ed25519-simd` does not compile without IFMA,
`ed25519-dalek`'s batch is not ZIP-215, and aws-lc and graviola have no batch. So `crates/safety/ed25519` is new. It depends only on `rand`.

## Design

- Each vector lane holds an independent field element: 4 lanes of ten limbs with AVX2, 8 of five with IFMA, and 1 in portable code. Everything above the
  backend is written once. Sums and products have different types, so the compiler checks the limb bounds of every formula.
- In the multiscalar multiplication **a lane is a window, not a point**. One point is broadcast and added to four buckets of four windows. Two lanes then never
  update one bucket, so nothing is sorted or scheduled, and the buckets are also summed in lanes. Below 64 points, tables of multiples replace the buckets.
- Equal keys share one term, and each point's scalar is reduced once.
- Coefficients have 127 random bits, because signed digits of 128 would need a further pass. An invalid batch passes with a probability of at most 2^-127.

## Roofline (calculated)

For one signature with its own key, in a group of 4,096 with AVX2:

| Part | Squarings | Multiplications |
|---|--:|--:|
| Two decompressions | 506 | 40 |
| 40 bucket additions: 12 windows for `R`, 28 for `A` | | 280 |
| Summing the buckets | | 54 |

Four squarings take about 170 vector instructions, and four multiplications 264. That is 46,000 per signature, and about 2,000 more for SHA-512. At an assumed 3.5 GHz it takes
3.4 µs with four instructions per cycle, and 4.6 with three. The measured 5.9 to 6.4 µs is 1.7 to 1.9 times the first figure. A group of 16 needs about 930
multiplications per signature for its windows, and every group has 256 serial doublings, which take 22 to 30 µs.

## Result (measured)

One AMD EPYC (family 26) with IFMA, shared with builds at a load average of 25 to 560. The same program varied by a third between runs, so compare only within a
table. AVX2 was forced here. **No processor without IFMA was measured.**

CPU µs per signature as the minimum (and median) of five alternating runs, both libraries with AVX2 (`RUSTFLAGS= cargo run --release -p qledger-ed25519 --example batch_cost`):

| Group size | 1 | 4 | 16 | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|---|---|---|---|---|---|---|---|
| zebra, Zipf keys | 54 (56) | 29 (37) | 25 (27) | 22 (27) | 18.2 (20.6) | 15.7 (16.9) | 14.6 (15.7) | 14.1 (15.8) |
| Built-in, Zipf keys | 67 (71) | 25 (28) | 13.9 (17.9) | 9.9 (10.5) | 7.2 (9.5) | 5.6 (6.6) | 5.1 (6.8) | 5.0 (6.5) |
| zebra, distinct keys | 50 (58) | 26 (34) | 20 (29) | 19 (21) | 17.3 (19.5) | 15.4 (20.8) | 15.5 (17.9) | 17.3 (20.4) |
| Built-in, distinct keys | 52 (76) | 23 (28) | 12.3 (18.0) | 9.1 (10.0) | 7.1 (7.9) | 6.1 (6.5) | 5.9 (6.4) | 5.4 (6.2) |
| Built-in without vectors, distinct keys | 81 (104) | 31 (46) | 21 (33) | 17 (20) | 14.1 (17.1) | 11.7 (13.3) | 12.5 (14.8) | 10.4 (14.9) |

With IFMA, as the median of 15 alternating runs with Zipf; distinct keys (the example `verification_cost`):

| Group size | 1 | 2 | 4 | 16 | 64 | 256 | 1,024 | 4,096 | 16,384 |
|---|---|---|---|---|---|---|---|---|---|
| commonware | 15; 16 | 15; 15 | 17; 17 | 6.5; 6.5 | 5.9; 5.1 | 6.4; 5.0 | 4.4; 3.6 | 2.8; 3.2 | 2.7; 3.9 |
| Built-in | 43; 43 | 23; 22 | 13; 13 | 4.8; 5.1 | 3.4; 3.2 | 2.8; 2.3 | 2.1; 1.8 | 1.4; 1.9 | 1.7; 2.5 |

So `auto` uses the built-in library from four signatures on, and the previous library for fewer.

In the node: four validators, 1M accounts, 30,000/s for 8 s, three alternating runs of `benchmarks/run_local.py` with one program. All runs passed their checks.
The load average of 330 to 560 made the groups larger than on an idle machine. A temporary patch forced AVX2. It could not do so for zebra, which is
about a fifth slower without IFMA.

| Library | Verification threads, µs per transfer | Transfers per group | Node and executors, µs per transfer |
|---|---|---|---|
| zebra, with IFMA | 13.0, 13.3, 13.7 | 616 to 795 | 23.1, 23.6, 24.1 |
| Built-in, AVX2 | 6.2, 7.8, 7.5 | 215 to 277 | 15.6, 19.3, 18.4 |
| commonware, IFMA | 5.6, 7.5, 6.8 | 194 to 293 | 15.8, 19.5, 18.4 |
| Built-in, IFMA | 3.1, 3.3, 3.7 | 145 to 165 | 15.3, 15.6, 16.3 |

With AVX2 the goal of 7 µs is met from groups of about 1,000 on, and missed below about 256.

## Each change (measured)

The CPU time of a variant relative to 530f17bf with AVX2, as the median ratio of 11 to 400 alternating runs in one process, with Zipf; distinct keys.
The variants are patches in `benchmarks/signature-variants` of b49d7195.

| Group size | 16 | 64 | 1,024 | 4,096 | 16,000 |
|---|---|---|---|---|---|
| 530f17bf, µs | 13.7; 14.8 | 10.4; 11.4 | 5.4; 7.0 | 4.8; 6.6 | 4.4; 6.6 |
| Square roots in one lane | 1.30; 1.33 | 1.43; 1.45 | 1.76; 1.72 | 1.74; 1.74 | 1.76; 1.70 |
| Windows in one lane | 1.70; 1.82 | 1.78; 1.85 | 1.70; 1.75 | 1.54; 1.59 | 1.49; 1.50 |
| `R` in every window, as with full-size coefficients | 1.16; 1.15 | 1.16; 1.14 | 1.19; 1.16 | 1.18; 1.14 | 1.19; 1.16 |
| Equal keys not merged | 1.07; 1.00 | 1.11; 1.00 | 1.28; 1.00 | 1.35; 1.02 | 1.46; 1.04 |
| With a cache of 16,384 keys per thread | 0.99; 1.01 | 0.96; 1.01 | 1.00; 1.04 | 0.96; 1.03 | 0.96; 0.99 |
| With x coordinates as hints | 0.82; 0.81 | 0.78; 0.77 | 0.65; 0.66 | 0.61; 0.61 | 0.62; 0.62 |

Smaller changes, most of them after 9c52b25f:

| Change | AVX2 | IFMA |
|---|---|---|
| Tables instead of buckets, for 4, 16, 32 and 64 signatures | 0.68, 0.87, 0.99, 1.12 | 0.73, 0.85, 0.91, 1.00 |
| Restraining the optimizer in the multiplication and inlining the squaring, at 1,024 | 0.90 | |
| A table instead of `crypto-bigint`'s division, at 1,024 | 0.98 | 0.93 |
| SHA-512 in lanes instead of `sha2`, together with a shorter bucket sum and carry, at 1,024 | 0.97 | 0.80 |

## Not adopted

- **The key cache** saves at most 4% with Zipf keys, costs up to 4% with distinct keys, and costs 11 to 13% in large groups with IFMA. Merging already removes the
  busy keys. The wrong guess was that small groups would gain much: their time is in the windows.
- **Hints** are the largest remaining gain: 1.7 to 2.7 µs with AVX2, and 0.5 to 0.7 with IFMA. Only the verifier's side was built. They add 64 bytes to a transfer's 176 on
  every link, 36% more, and the mesh's encoding of a batch would no longer be the batch log's. The lane's owner still computes the roots, so four validators would save
  three quarters of the gain, and about 0.15 µs of that goes to the mesh (extrapolated). The cost on slow links was not measured.
- **Affine buckets** were only counted. On the Edwards curve they need more than today's 7 multiplications. On the equivalent Weierstrass curve they need 6, which is
  about 7% of a verification. Against that stand a conversion of every point, a schedule without conflicts, and special cases for equal points and points of small order, which ZIP-215 admits.
- **Karatsuba** would save about a tenth of a multiplication's instructions, but 19 times a sum of two limbs exceeds 32 bits.
- **One carry chain**, folded into the columns, has fewer instructions, but took 1.03 to 1.07 times as long. **Four interleaved square roots** per lane instead of two gained nothing with AVX2 and lost 10% with IFMA.
- **Automatic vectorization of SHA-512** worked with AVX-512, and silently produced scalar code with AVX2. The backends now have explicit operations.

## Evidence of correctness

- Property tests compare each backend with big integers, with every limb at its stated bound, and check the bounds of each result.
- `tests/differential.rs` compares every supported backend with zebra, alone and in groups: ZIP-215's 196 cases, all torsion components, non-canonical points and scalars, every flipped bit,
  and errors that cancel, in groups of 2 to 12,000. A machine without IFMA does not test that backend.
- The fuzz target `signatures` ran 115,892 inputs in 720 s without a finding.
- The tests found eight of ten seeded defects. One survivor omitted the check that a point is on the curve, which now has its own test. The other omitted the
  final check of y, which cannot change a verdict after the multiplication by 8.

The code is model-written and has had no external audit. Every validator runs it by default, so a defect that accepts a forgery would be shared.

## Floating-point products, and what 16 validators repeat

Without IFMA, c2c08686 stayed under 90,000 transfers/s on 16 four-core machines. Verification took 24 µs per transfer, and 16% of it was repeated. The goal was 140,000/s.
**That goal was not measured:** the machines of this day all had IFMA.

### Where the time went (measured)

Sixteen AMD EPYC machines with IFMA, Zipf keys, one run each. The median machine over 16 s:

| | c2c08686, 60,000/s | 794929cc, 60,000/s | 794929cc, 100,000/s |
|---|---|---|---|
| Verification: share of the machine; µs per transfer | 24%; 16.3 | 9%; 6.2 | 11%; 4.5 |
| All other work, with the network tunnels | 38% | 34% | 44% |
| Signatures that enter the pool, per finalized transfer | 1.06 | 1.04 | 1.03 |

The last row counts a signature once even if both verifiers check it. Intake and forwards pass both (SV3), which adds 0.06 and 0.03 (calculated), so a node runs about 1.12 verifications per transfer.
From 8,000/s per entry node nothing is forwarded, and 1.06 remain. On 320 machines at 60,000/s, the row was 1.13; the cause was not isolated.
Sixteen validators that overloaded three cores reached 1.74, with nine resends for ten transfers. So repetition is a result of overload, and the cost of one signature came first.

### The roofline moved

The earlier roofline assumed AVX2's 32-bit multiplier. `fma(a, b, offset)` and a second FMA give the exact halves of a 102-bit product, so five limbs replace ten (Emmart, Zheng and Weems, 2018).

| Instructions for four lanes, counted in the binary | First: before | After | Second: before | After |
|---|---|---|---|---|
| Multiplication | 303 | 183, and 26 to carry an operand | 285 | 196, and 26 to carry an operand |
| Squaring with its carry | 212 | 154 | 233 | 164 |

With distinct keys, a signature in a full group needs 506 squarings and 374 multiplications. That is now 39,000 instructions instead of 55,000. At three per cycle and 2.8 GHz the limit is 4.7 µs, and the best run took 5.7.

### Result (measured)

A 2.8 GHz Xeon (Ice Lake) with AVX2 selected, at a load average of 200 to 600. CPU µs per signature, as the minimum (and median) of 15 alternating runs in one process. A busy sibling hyperthread explains the medians, and the rows that are out of order.

| Group size | 16 | 64 | 256 | 1,024 | 4,200 |
|---|---|---|---|---|---|
| First, Zipf: before | 14.4 (15.2) | 10.1 (13.6) | 10.5 (12.0) | 8.1 (9.2) | 5.6 (8.2) |
| After | 11.8 (12.3) | 7.9 (10.7) | 8.1 (9.7) | 7.0 (7.8) | 4.4 (6.0) |
| Second, Zipf: before | 15.7 (16.6) | 9.7 (11.1) | 11.0 (13.3) | 8.9 (10.5) | 6.0 (8.5) |
| After | 11.9 (12.6) | 7.6 (9.8) | 8.6 (9.6) | 6.7 (7.7) | 4.5 (6.4) |
| First, distinct: before | 17.6 (24.6) | 11.2 (18.8) | 12.3 (14.4) | 7.5 (8.2) | 7.3 (9.8) |
| After | 13.4 (20.7) | 8.6 (15.0) | 10.2 (11.6) | 5.8 (6.4) | 5.7 (7.1) |
| Second, distinct: before | 16.4 (26.3) | 10.7 (19.1) | 12.5 (16.1) | 7.1 (7.7) | 7.5 (10.0) |
| After | 12.8 (19.4) | 8.5 (14.1) | 9.7 (11.7) | 6.1 (6.7) | 6.0 (7.4) |

In groups of 4,200 with Zipf keys, the second verifier's median fell from 4.0 to 3.2 µs with IFMA, and from 6.0 to 4.4 with AVX-512 alone. The first stayed at 3.1 with IFMA.

In the node, with AVX-512 hidden from `cpuid`: four validators on three shared cores, 10,000/s for 6 s, three alternations. Verification took 18.1, 19.0 and 20.3 µs per transfer before, and 16.4, 18.0 and 16.4 after.
At that rate a faster verifier makes the groups smaller (52 to 83 instead of 67 to 92), which takes back part of the gain. All runs passed their checks.

**No AMD processor was measured.** `llvm-mca` 14 simulates 0.54 to 0.78 times the cycles for a product on Zen 2, and 0.78 to 0.98 on Zen 3, without a multiplication's operand carries.

Each change, as the median ratio of CPU times in full groups with Zipf keys:

| Change | AVX2 | IFMA |
|---|---|---|
| First: FMA products, as the compiler scheduled them | 0.91 | |
| First: the same, with one operand read from memory and the offsets held in registers | 0.77 | |
| Second: FMA products | 0.79 | 1.00 |
| Second: SHA-512 in lanes | 0.93 | 0.80 |
| Second: a limit of 8,192 instead of 4,096. The pool's full groups exceed 4,096, so each was halved | 0.93 | |

### Not adopted

| Option | Result |
|---|---|
| Inlining all products of a point addition | 1.30 in the first verifier, 1.02 in the second |
| Operands by reference, to remove copies | 0.99 |
| Starting the next products' high halves before the current low halves | 0.98 in both, for harder code |
| Prefetching the next buckets | 0.99 to 1.02, also with IFMA |
| Groups of 16,000 | 0.89 against 4,096 or 5,333. They form only behind a backlog of over 100 ms, and a required batch would wait four times as long for a thread |
| One buffer for the second verifier's messages | Not built. Building a message takes 0.06 µs |
| Products without any integer operation | Only counted: a squaring has 100 arithmetic instructions instead of 117, but Intel runs them on two ports instead of three |
| Remembering the signatures of intake | Not built. It would save the 3 to 4% above, nothing at 140,000/s on 16 validators, and be one path around both verifiers |

The wrong guess was that arithmetic instructions alone decide: the first version had 35% fewer, and gained 9%, because copies and constants took their place.

### What stands in the way

Extrapolated from the 16 machines, 140,000/s needs about 54% of a machine outside verification. With AVX2 at twice the cost of IFMA, verification needs 28%, instead of 37% before.
That leaves less than a fifth, and the hosts took a median of 6 to 12%. The machines without IFMA were slower than these, so the goal may still be missed there.
The square roots take over a third of a verification. Only hints remove them (above), for 36% more bytes on every link.

### Evidence of correctness

- Both field tests compare with big integers at the bounds of the new formats. The first ran 100,000 cases of four lanes. The differential tests against zebra are unchanged.
- They found seven of eight seeded defects in bounds, offsets and padding. The survivor halved the multiple of p in a subtraction, which stays correct because the carry adds 2^50.
- One model wrote both FMA backends, and had read both verifiers. They share no code, but they share the method, which needs the default rounding mode.
  The first sums two products in floating point and the second none, so their bounds differ.
