# Bug 805: `genesis verify` hides an issuer

Found by an independent model tester.

**How it showed.** An assembler inserted an issuer and a member. `genesis verify` printed the same summary as without them, and that account then created money without any approval.

**Cause.** The command never read the genesis's rules.

**Fix.** It refuses an issuer or a member, which `genesis assemble` never writes. It and `assemble` print the rules, the genesis version, the time and the block interval.

**Test.** `test_genesis_with_an_authority_is_refused` fails on 04284e4.

**Cost.** An edited genesis with an authority no longer passes `genesis verify`. Nodes still load it.
