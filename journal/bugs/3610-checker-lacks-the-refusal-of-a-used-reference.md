# Bug 3610: the history checker reports a correct `reference_used` as a broken promise

`test_scenario_passes[two-gateways]` failed with it in CI, on 6be33500.

**How it showed** (measured). The checker reported `refusal 10` for one transfer. The same command failed in 3 of 18 runs, twice for the same transfer as in CI. Two full runs had passed before.

**Cause.** The recorder signs some references a second time, one second later. Since the fix of [bug 3330](3330-retry-with-another-creation-time-pays-again.md), a node refuses such an order if the first has settled and is near the floor (O17).
That fix did not add the refusal to the checker, which accepts only the reasons that it knows. It takes a first order near the floor, and a fault that delays only the second.

**Fix.** The checker accepts the refusal if the chain has, up to the answer's height, a settled payment of that sender and reference with an earlier second. The three failed histories pass with it. The scenario is unchanged.

**Test.** `test_used_reference_needs_an_earlier_settlement` has one correct refusal and five false ones.

**What failed in the method.** Two passes of the whole suite miss a test that fails in one run of six with a probability of 69%. A change to what a node answers needs repeated runs of the recorded scenarios.
