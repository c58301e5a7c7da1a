# Bug 1109: the signer stores moved validators' source addresses

**Found by** a model tester of the fix of bug 1076.

**Symptom.** All other validators have moved, and each has dialed the primary from an IP address at which it does not listen, as behind NAT. A standby without `seeds` then finds no peer (4 of 4 runs; 0 of 4 with equal addresses).

**Cause** (by reading). `Network::list_validator_addresses` reported an inbound session's source IP address with the announced port, and omitted the registered address.

**Fix.** The node also passes each connected validator's registered address. Addresses are strings, so that host names work too. No release has the earlier format of that request or of `peer-addresses`.

**Cost** (counted). A standby without a quorum dials up to two addresses of the signer for each validator, instead of one.

**Test.** `test_bug_1109_standby_dials_the_registered_addresses_of_inbound_peers` (extended).
Its first version did not recognize the binary addresses from before the fix, so it missed the trigger there and could pass. It now asserts the trigger, and failed in 2 of 2 runs without the fix.
