# Bug 817: With a trusted header, `audit` asks no listed node

Found by an independent model tester.

**How it showed.** An archive that contained the trusted header passed, although every listed node contradicted its later blocks.

**Cause.** The confirmation ended as soon as it found the trusted header, which confirms no later block.

**Fix.** `audit` and `verify` always ask the listed nodes first. The trusted header alone counts only if no node is listed or none can decide, and the output names the source.

**Test.** `test_listed_nodes_refute_an_archive_with_the_trusted_header` fails on 04284e4.

**Cost.** Unreachable listed nodes delay the command by their timeout of 10 s.
