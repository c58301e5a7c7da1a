# Bug 1109: the signer stores moved validators' source addresses

**Found by** a model tester of the fix of bug 1076. Open; no fix was tried.

**Symptom.** All other validators have moved, and each has dialed the primary from an IP address at which it does not listen, as behind NAT. A standby without `seeds` then finds no peer (4 of 4 runs; 0 of 4 with equal addresses).

**Cause** (by reading). `Network::list_validator_addresses` reports an inbound session's source IP address with the announced port, and omits the registered address.

**Option.** Also pass each registered address to the signer, as a string, so that host names work too.

**Test.** `test_bug_1109_standby_dials_the_registered_addresses_of_inbound_peers`, an extended expected failure.
