# Review of the history checker's change for bug 3610

A model that did not write the change compared it with O17, the recorder and the node's admission and lookup code.

**It is as strict as before for everything but reason 10.** The new condition applies only to that reason, and only to an order without an earlier receipt. It needs a settled payment of that sender and reference, of an earlier second or rule version, up to the answer's height. A cancel on either side, a rejection, the same second and a later block still fail. The rest only passes `orders` instead of `orders.window`.

**It accepts two refusals that O17 does not allow** (by reading). O17 admits a repeat whose settlement is not older than the midpoint of the floor and the clock, and makes no search for a UUIDv7 of the order's second. The checker tests neither, so a node that refused every repeat would pass. Such a refusal still names a real settlement. The midpoint needs the node's clock, which the checker knows only for a node whose clock was never stepped.

**One correct answer is still reported as a violation** (bug 3621). A search for closed orders ends after 2 s, and then answers `unknown` (`search_incomplete` in api.md). That time runs while a node is stopped, and the `Pause` fault lasts at least 2 s. The checker excuses `unknown` only after `lose_disk` or `prune`, as `test_unknown_needs_a_lost_disk` asserts.
- Measured: a node with its whole history gave that answer in 7 of 48 pauses of 2.2 s, under continuous resends of 520 orders. With 16 orders it gave none in 24 pauses, and without pauses none in 9,422 requests. No recorded scenario has shown it: the recorder searches far less, so it will be rare in CI.
- By reading, a submission also gets `unknown` if its search waits 5 s for a worker. And in one run of 16 some of the recorder's references are valid UUIDv7s, for which the same timeout raises `known_from` and fails `payment_lookup`.
- An equally strict rule: excuse these only if the exchange lasted at least 2 s (`end_us - start_us`), and in JSON only with `search_incomplete`. `unresolved` still requires a final outcome.

**No other gap was found** (by reading) in the refusal reasons, the error codes, the JSON submissions or the commands' exit statuses. The recorder cannot get 409 `reference_used`: its JSON submissions have new references, and its commands use UUIDv7s. Nor does it send groups, whose skipped legs also get reason 10 (V44); the checker would report that.

**Runs** (measured). `two-gateways --short --rate 100` passed once. In 194 races of a repeat with its settlement, none of 28,539 `reference_used` refusals named a height below that settlement (bug 3611).
