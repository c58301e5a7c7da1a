# Bug 605: The tools ignore standing swaps

Found by an independent model tester.

**How it showed.** During a standing swap the margin was 6.0% instead of 2.3%, `swap` approved a swap that halted the chain, and the halt report advised checking clocks.

**Cause.** The margin, the halt report and `swap` each applied their own list of unrecorded declarations to the registry. None of those lists held a standing one.

**Fix.** All three and `quorum analyze` use one `VoterModel`, which gives the quorum rule the declarations that validators announce (SW5). The halt report names standing votes that do not count, and the swap that replaces them.

**Options.** The report suggested the declarations of the latest votes. An observer gets none, and they are outdated in a halt without new rounds, so the status message carries them.

**Test.** `test_swap_considers_standing_swaps` fails on 04284e4. `test_bug_605_margin_counts_standing_swaps` compares the margin with the quorum rule for every set of voters and every single swap.

**Cost.** See bug 604. With standing swaps the margin is a lower bound.
