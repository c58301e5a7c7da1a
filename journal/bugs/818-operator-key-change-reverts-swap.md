# Bug 818: A pending replacement of the operator key silently reverts a swap

A model tester found it on 04284e4.

**How it showed.** A swap ended a halt, the next block replaced the operator key, and the node returned to the faulty executor without a report.

**Cause.** A proposer took changes before declarations, so the declaration was invalid before it was recorded.

**Fix.** A proposer puts a swap from a contradicted implementation first if that displaces nothing (SW6), so a stolen key still cannot void its replacement. If a swap is revoked nevertheless, as by a block that was built before it, the node logs an error and has a `problem` until the next swap.

**Options.** Putting every declaration first failed `stolen_operator_key_records_no_declaration_beside_its_replacement`.

**Test.** `test_operator_key_change_reverts_no_swap` fails on 04284e4.

**Cost.** After a contradiction, a swap that a stolen key signed can be recorded in the block that replaces that key. The new key can undo it.
