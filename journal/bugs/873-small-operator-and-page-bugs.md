# Bug 873: Small bugs of the operators' tools and the status page

Model testers saw each once on 04284e4, or found it by reading.

| How it showed | Cause | Fix |
|---|---|---|
| The runbook and the halt report replaced a cross-check with `swap --program`, which cannot | Wrong text | They name `[executors.NAME]` |
| Signing a standing swap again gave a configuration that does not load | The runbook appended a second table | It deletes the first |
| An executor that exits at once was "still importing" for ever | One message for both cases | The `problem` names the failure |
| "Each one's status has the cause" named validators without a `problem` | One message for a reported fault and a missing vote | The second has its own |
| A refused change named no validator during a standing swap | The message lacked that case | It names the standing swap |
| `membership propose` printed a reason twice | The error had it as text and as source | Only as text |
| A removed or rotated key was told only to get listed as an observer | The message lacked that case | It names both |
| No command showed the consensus version | The API lacked it | `/v1/status` and `membership list` have it |
| A hidden tab kept the title "live" | It does not poll | Its title has no state |
| "62.0% of the stake compared flat with sharded" | The stake was that of all cross-checks | The text separates the two |
| An observer's page said that there had been no dispute, and a wiped node's that the network was at height 0 | Unknown was shown as none | It says that they are unknown |
| The rate stayed after a change to a monitoring token | The page kept its blocks | It drops them |
| Two joined sentences, and a parser's error for a large account id | | Both have their own text |
| `bench` left its transfers unresolved after the chain's lifetime was lowered | It kept its first lifetime, and resent a refused expiry without end | It reads the rules again after such a refusal. A transfer above the new limit is `refused` |
| During a standing swap, `swap --to` the registered implementation said that it already runs | The message lacked that case | It names the standing swap, and both ways to end it |
| Just after a swap, the halt report and the page advised the opposite swap | The steps used prevotes of the former executor | They omit those, and say that the new executors have no result yet |
| Two cards gave one implementation different stakes | Q2 counts a swap only for the result that its validator voted for | A figure that differs between the cards is labelled as that result's, and not as the stake |

A lookup of a disputed id says that it "may be mistyped, or pending at another node", which is true.

**Test.** `testing/system/monitoring/test_refusal_causes.py`, `test_bug_873_*` in `crates/node/api/tests/api/halt.rs` and `testing/web`, `test_page_states_nothing_that_it_cannot_know`, and `test_operator_scenario.py`. The other changes of texts, and that of the rate, have no test.

**Cost.** `membership list` sends one more request to each listed node.
