# Bug 808: `swap` recommends and accepts an implementation for which the node has no program

A model tester found it on 04284e4.

**How it showed.** In a dispute, `swap --dry-run` recommended a newly registered implementation. That swap exited with 0, and the halt continued.

**Cause.** The recommendation ranked all registered names by stake, and the node checked a program only for `--program`.

**Fix.** The node checks the target's program before a swap, and announces the unusable ones (SW5), which `swap` refuses through any API. It recommends only implementations that hold stake and are neither unusable nor contradicted.

**Test.** `test_recommended_swap_ends_the_halt` fails on 04284e4.

**Cost.** A swap to a program that is not running starts it once more.
