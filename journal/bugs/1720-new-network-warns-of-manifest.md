# Bug 1720: a new network's validators ask for a restart manifest

**Fixed.** The test is `new_network_reports_that_it_waits_for_all_validators_and_needs_no_manifest` in the replica's `protocol` tests.

**How it showed.** At its first start, each validator warned that "a final block may be missing" and that it "votes again after a restart manifest". It voted seconds later without one.

**Cause.** Between the answers of a supermajority and those of all validators, a new network looks like one that has lost its disks (F10). The halt report named both cases, and the log only the second.

**Fix.** Before the first block the node logs, without a warning, that a new network starts once all validators are connected. The warning follows if it then fetches a block. The signer's rules are unchanged.
