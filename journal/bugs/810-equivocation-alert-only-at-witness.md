# Bug 810: `QledgerEquivocation` fires only for the node that found the evidence

A model tester found it on 04284e4.

**How it showed.** A block recorded a double proposal, and all nodes listed it. The alert fired only for the witness, so the offender's operator was not told.

**Cause.** The rule used a counter that only the finder increments.

**Fix.** Every node exports `qledger_jailed_validators` from its membership, and the alert also fires on that, until `unjail` or a removal.

**Test.** `test_equivocation_alert_fires_for_every_node`, an extended test, and a case in `deploy/alerts-test.yml`.

**Cost.** The alert lasts as long as a validator is jailed.
