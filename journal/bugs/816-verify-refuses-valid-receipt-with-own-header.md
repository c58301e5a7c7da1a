# Bug 816: `verify` refuses a valid receipt with its own trusted header

Found by an independent model tester.

**How it showed.** With `--node` and the header of the receipt's block, a proof without transitions was refused with "give --node URL".

**Cause.** The trusted header ended the confirmation before any node had supplied the membership.

**Fix.** That of bug 812: a listed node is asked first.

**Test.** `test_nodes_supply_the_membership_of_a_trusted_header` fails on 04284e4.

**Cost.** None.
