# Rule version 3 in nodes and clients

It fixes bugs 102 to 105 and 115 in consensus. Their files in [bugs/](bugs) describe the refusals that protect a chain under version 2.

## Decisions

- **The clients' bound moves to the latest upgrade.** A version 1 body that settled under version 2 is in no payment window. Cost: an order
  created before the upgrade, or up to 60 s after it, is signed only after every listed node has denied a result.
- **K26's wait of 1,024 blocks ends with version 3.** A chain that goes from 1 directly to 3 has none.
- **A genesis file that omits `rules.version` still means 2.** The field defaulted to the newest version, which would have changed such a chain's id.
- **`membership propose rules` keeps the version.** It set the newest one, so a change of a limit would have been an irreversible upgrade.
- **The mask is a new variant, `Action::MaskedFreeze`.** Optional flags in `Action::Freeze` would break Rust programs, and could express a freeze that keeps both flags.
- **A node announces support only for the newest version.** So `upgrade --rule-version 2` also needs executors that implement version 3.

## Tests

`testing/system/executors/test_majority_executor_without_new_rule.py` uses a validator that admits anything. The sequence of bug 105 debits twice under
version 2 and once under version 3. A majority executor that runs version 3's blocks under version 2 halts finality at the first body to which V28 or V29 applies.
The model's tests seed three defects in the two rules, and the differential runner reports each.

Measured, one run each:

- The four executors and the model agreed on 104 seeds of version 3, with 14,201 requests.
- A devnet of 04284e4 with 100,000 accounts moved to this build, and was upgraded under 3,000 transfers/s. All 75,000 transfers settled, and no block interval exceeded 1,000 ms.
